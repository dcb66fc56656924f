# REC-63: a cancelled adoption refused the handler's release

Simulator seed 1282 reported it, after an unrelated change had shifted its schedule. A handler cancels `adopt_lock` after the keeper has logged the
adoption. That left an orphan whose predecessor is unrecovered, which is also the state after a handler has received the lock and given it up. The keeper
must refuse the release in the second case, since the next handler may need the lock, and so it refused both.

**Invariant:** an adoption whose grant was never delivered does not change what `release_retained_lock` does to the lock.

The adoption stores that effect in the lock's state (`ReleaseEffect`: ends the lock, keeps it as an orphan, or is refused). The adopter, which alone knows
whether it delivered the grant, gives the lock up with `abandon` in place of `orphan`. Only `abandon` keeps the stored effect. It takes two unused bits of the stored state, so existing logs open unchanged.

Rejected:

- Mark an undelivered adoption, and let the release erase the lock. A second handler's cancel would then unprotect what a failed first handler had adopted. The stored effect is `refused` there.
- Restore the lock's earlier state. The retained lock must then still cover it at its master, which has already converted it.
- Accept the refusal in the simulator after any cancelled adoption. That was in place for a day. It was wider than the bug, and is reverted.

`retained_adoption_test.cpp` has both cases.
