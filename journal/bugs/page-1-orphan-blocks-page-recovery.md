# PAGE-1: orphan blocks page recovery

A model-run tester found it. A page's recovery and an orphan on that page waited for each other for ever, and a handler that skipped the page lost it.

**Cause.** An orphan that a failed keeper had kept could not end before the recovery, and refused the handler's adoption.

**Fix.** The handler's lock is granted beside a prepared lock that awaits its recovery, and beside any orphan on a name that is known to be a page: it has a guard, or the node has called `confirm_page_written` for it during the recovery. The keeper sends a digest of the guards, since a master cannot tell them from the keeper's own persistent locks.

| Rejected option | Reason |
|---|---|
| Pass every kept orphan | It undoes REC-9 for names without a page. |
| Take any failed probe as a page, and pass every kept prepared lock | It was the first fix. A frozen guard name fails each probe, so after two failures a model-run tester got EX beside 29 of 60 orphans without a page. |
| Let the orphan end before the recovery | The coordinator may need the page, or be the failed node. |
| A retry cause that permits skipping a written page | An attached library of 0.5.0 cannot name it. |

[PAGE-16](page-16-orphan-on-written-page.md) covers a written page, and one whose guard name is frozen.

**Review.** A model that had not written the fix reviewed EX beside an orphan, and kept it. An orphan has no process, so only its adopter could write beside the handler. The keeper refuses the handler while the orphan has a claim, and
the master refuses the adopter while the handler holds the lock. The overlap is logged first, so the handler's failure retains the orphan again. An end by ID writes nothing. A probe can also conflict with another node's probe, but that too is the read of a page.
The review changed two things. The manual had the handler confirm the disk's version without a lock, which may not be durable, and could have discarded the last copy; it now asks for one that is surely durable. The set of confirmed names now has a bound.

**Cost.** Needs protocol version 9. Such an adoption takes up to two probes and a second claim.

**Tests.** `OrphanOnPageTest`, `PersistentIdentityTest.HandlerPassesNoLockOfKeeperThatLogLacks`, `tests/regression/pages/orphan_blocks_page_recovery.py`.
