# REC-63: a cancelled adoption refuses the handler's release

Simulator seed 1282 reported it, after an unrelated change had shifted its schedule. A handler cancels `adopt_lock` after the keeper has logged the
adoption. That leaves an orphan whose predecessor is unrecovered, which is also the state after a handler has received the lock and given it up. The keeper
must refuse the release in the second case, since the next handler may need the lock, and so it refuses both.

The refusal changes nothing, and the lock ends by a purge. It is not fixed. The two candidates can each lose a lock if they are wrong:

- Mark an adoption that was never delivered, and let the release erase it. A second handler's cancel would then unprotect what a failed first handler had adopted.
- Restore the lock's earlier state. The retained lock must then still cover it at its master.

The simulator accepts the refusal after a handler's cancelled adoption on that name, until the outcome has propagated. That includes a cancel before the commit, which the model cannot tell apart.
`CancelAfterCommitOfAdoptionLeavesOneOrphan` asserts the refusal.
