# A lock was granted against the orphan of a failed master

**Found by** seeds 105198 and 1000101921 of a build whose [view lease](../view-lease.md) lasts 300 µs. With the real 100 ms, tens of thousands of seeds had missed it.

**Cause.** A guard ends the lock that it replaces. If that lock was the master's own, this erased its witness record while the guard's grant was still on its way to the keeper.
Only the master then knew of either lock. If it failed, the keeper sent the guard's request again, but the successor defers an adoption until it knows every live lock. It granted
conflicting requests meanwhile: for up to a lease period, if the failed master had another lock on the name. Any other holder restores its lock, so it is not affected.

| Option, by analysis | Verdict |
|---|---|
| Do not replace the master's own lock | An adoption or purge can overtake the keeper's reply, and would meet that lock. The guard of a writer would also invalidate the value. |
| Witness the guard for as long as it exists | Each failure of the master would retain the orphan until its recovery. |
| The successor grants a guard on a restricted resource | An adoption relies on knowing the departed locks, for the value and for the expiry of their leases. |
| Lower the lock to NL, and pin its witness record (chosen) | The holder's release follows the keeper's reply, and so the grant. A new witness gets the pinned record too. |

**That fix first stopped a node,** in seed 306283. A cancelled handover released a buffered update of the lowered lock, which claimed its old mode. The master now ignores updates of such a lock,
as it does for one that it has ended, and does not hand its resource over.

**Test.** `OrphanOfMasterOutlastsLostGrantOfItsGuard` failed with the default settings.
