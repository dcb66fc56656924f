# PAGE-1: orphan blocks page recovery

A model-run tester found it. A page's recovery and an orphan on that page waited for each other for ever, and a handler that skipped the page lost it.

**Cause.** An orphan that a failed keeper had kept could not end before the recovery, and refused the handler's adoption.

**Fix.** The handler's lock is granted beside a prepared lock that awaits its recovery, and beside any orphan if a probe of the page's guard fails. The keeper sends a digest of the guards, since a master cannot tell them from the keeper's own persistent locks.

| Rejected option | Reason |
|---|---|
| Pass every kept orphan | It undoes REC-9 for names without a page. |
| Let the orphan end before the recovery | The coordinator may need the page, or be the failed node. |
| A retry cause that permits skipping a written page | An attached library of 0.5.0 cannot name it. |

A written page under a kept orphan that is not prepared still gets `retryable`. The handler can adopt that orphan in its transaction, unless it has none.

**Cost.** Needs protocol version 9. Such an adoption takes a probe and a second claim. After a cold start every probe fails, so a handler's PW or EX passes the orphans on any name.

**Tests.** `OrphanOnPageTest`, `PersistentIdentityTest.HandlerPassesNoLockOfKeeperThatLogLacks`, `tests/regression/pages/orphan_blocks_page_recovery.py`.
