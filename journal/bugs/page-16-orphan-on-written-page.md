# PAGE-16: an orphan on a written page refused the recovery handler

This was the remainder of [PAGE-1](page-1-orphan-blocks-page-recovery.md), found by a model-run tester. The handler was refused for ever on a written page, or on any page after several failures, and one that skipped the page lost it.

**Cause.** The only evidence of a page was gathered during the recovery, from a guard. A written page has none, and a frozen guard name hides it. Passing the orphan without evidence had granted EX twice ([PAGE-15](page-15-orphan-passed-without-page.md)).

**Fix.** The evidence is taken when the lock is logged, and stored with it: its value has a page's stamp, or its holder has read the page. That is a fact about the name, which no later failure erases. The keeper passes such orphans without a probe.

| Rejected option | Reason |
|---|---|
| An option of `adopt_lock` | It helps no existing handler, and `confirm_page_written` already states the same. |
| Let an orphan that a failed keeper only kept end before the recovery | A coordinator that adopts its transaction would still wait. After a restore, the log cannot tell such an orphan from the lock of an unrecovered node. |

**Side effects.**

| Case | Behaviour |
|---|---|
| A name without a page | It never gets the mark, so the orphan excludes the handler, as before. |
| A mixed cluster, and a rollback to 0.5.0 | The mark is neither sent nor stored before protocol version 9. Earlier orphans need the other evidence. |
| A page that is read from the disk | Its lock has a side record of 20 bytes until its release. |

**What no fix can cover.** A lock may be logged with no stamp and no read: a blind lock on a written page that no node caches, or a `persistent` request for one. The cluster's state then equals that of a name without a page,
on which the same adoption must be refused (REC-9). Only the handler can tell them apart, and the manual has its call for that.

**Tests.** `pages/orphan_blocks_page_recovery.py --written`, `HandlerTakesWrittenPageWhoseStampOrphanHasSeen`, `HandlerPassesOnlyOrphansWhoseHolderHasReadPage`.
