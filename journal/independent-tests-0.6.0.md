# Independent tests of the fixes for 0.6.0

Every tester was a model with no part in the change. Each find is a script on the unchanged programs, with a control. Class 1 is a loss, a conflict of holders or a security hole; class 2 any other wrong answer, crash, hang or eviction; class 3 the rest.

| Subject | Class 1 | Class 2 | Class 3 | Of these, caused by a fix |
|---|--:|--:|--:|--:|
| 0.5.0: the core | 1 | 4 | 4 | |
| 0.5.0: the clients | 3 | 2 | 4 | |
| 0.5.0: the operator's tools | 1 | 3 | 5 | |
| Fixes of the core and the membership | 0 | 2 | 1 | 0 |
| Fixes of the storage | 2 | 4 | 0 | 4 |
| Fixes of the socket, pages and SQLite | 3 | 1 | 1 | 3 |
| Fixes of prepared locks and long steps | 1 | 2 | 2 | 3 |
| Fixes of the operator's tools | 1 | 1 | 3 | 4 |
| The repairs of those finds | 2 | 1 | 1 | 4 |

Every tester found something, so the bugs are not exhausted. Of the 28 finds in fixes, 18 were new. Two fixes had to be repaired twice, and both had inferred a fact from indirect evidence:
that a name is a page ([PAGE-1](bugs/page-1-orphan-blocks-page-recovery.md)), and that an options file names a host ([OPS-117](bugs/ops-117-invalid-file-fences-replacement.md)). Their third versions have had no independent test.

## Leads that nobody has followed

- A `fail_if_retained` request waited 0.72 s on a node that had just rejoined. The checker's limit is 0.7 s.
- A disk service that is put back to 0.5.0 after `upgrade finalize` still serves. By reading, that loses nothing: the disk protocol and the image format are the same, and it does not decode the record.
- `backup` and `reset-voters` take nodes of 0.4.0 for silent.
- An authorizer that allows only `mmap_size=0` may bring SQL-101 back. That was seen twice before the fix of SQL-111, without a script.
- `LOCKSLOST` never refuses a pooled connection that keeps a `NOTXN` lock, or a successor while a forked child keeps the old connection open.
- A refused `begin_transaction` may block on a paused node.
- Python counts a prepare that was refused with `io_error` as possibly prepared. Over 4,096 ends of unknown IDs cancel any prepare that was called before them.

## The cost of the fixes

9413a732 and 1a8c7f01 ran alternately on an idle host with 32 vCPUs, three times each, with `interlock bench --seed 7919`. Only `hot-row` may be slower, by 4% in the median.

| Workload | 0.5.0 | With the fixes |
|---|---|---|
| `ticketing`, p99 lock time in µs | 537, 489, 487 | 532, 446, 463 |
| `hot-row`, thousand requests/s | 54.2, 50.6, 52.9 | 50.9, 50.0, 50.8 |
| `rows`, million requests/s | 2.61, 2.67, 2.61 | 2.63, 2.75, 2.74 |

## After the speed work

Two more models tested the changes after 03995886.

- **The fixes.** Five finds. One is [DL-107](bugs/dl-107-victim-costs-cause-second-victim.md). Two were in the first fix of OPS-120, one of which was a double grant after a second move, and two in that of SOCK-12. Three of those are fixed, and the fourth is SOCK-15.
- **The speed changes.** Reading found no defect, and neither did two minutes of runs with real nodes. 1 of 20,000 fresh simulator seeds showed [LOCK-21](bugs/lock-21-master-spins-before-registrations.md), and 15,000 more passed after its fix.
  Two of its leads became [NODE-150](bugs/node-150-rounds-fill-narrow-link.md) and [WAIT-150](bugs/wait-150-drains-end-waits.md).

Seed 2000610182, 1 of a tester's 48,000, was [REC-140](bugs/rec-140-second-adoption-misses-orphan.md).

Leads that remain:

- SQLite's check misses a user function that replaces the trace callback.
- While the lock log filled to its limit, one prepare was refused with the cause `recovery` although no node had failed. Its delays were PREP-162.

## At the limits

Three more models tested f21856c4 for an hour, and four tested the resulting fixes at b05e2508 for half an hour. The host was saturated throughout, so the send thread and its rings probably never ran.

| Subject | Class 1 | Class 2 | Class 3 | Of these, in no release |
|---|--:|--:|--:|--:|
| The core | 0 | 4 | 3 | 2 |
| The clients | 2 | 2 | 3 | 0 |
| The operator's tools | 4 | 3 | 2 | 3 |
| Fixes of order, deadlocks and handover | 0 | 2 | 1 | 3 |
| Fixes of slices and windows | 0 | 1 | 3 | 4 |
| Fixes of fences and storage | 1 | 0 | 8 | 8 |
| Fixes of the clients | 1 | 1 | 5 | 4 |

The fixes do not converge yet: they had as many finds as the code before them, 23, of which 20 were caused by a fix. The first three testers found no way to two holders of a lock.
The core's four class 2 bugs were one kind, a bulk transfer without flow control, which only a link of limited rate shows. The repairs of the last four rows have been read by another model, but not tested by one.

The core's tester checked 8.5 million recorded requests in 26 minutes, 4 of 10 runs mixed with 0.5.0. Its other checkers ran for 3 to 8.5 minutes each.

Leads:

- A crash with 900,000 queued requests of one node, on links of 200 Mbit/s, got a survivor evicted in one run. Resent requests have no window.
- `fail_if_retained` requests waited 3.3 s for a rebuild on narrow links. A rebuild with 400,000 locks of a member 0.2 s away takes 37 s.
- `acquire_all` of 300,000 names takes over 100 s at a round trip of 20 ms, and 2,000 concurrent `hold_at_least` calls on one name take 17 s in Python.
- The idle timeout terminates a process that only polls. A process's first `Node::open` aborts if it follows OpenSSL's exit handler.
- A reset with no node running forgets a removed node's pending fence. `restore` of 0.5.0 undoes a finalization. SIGTERM just after a join sometimes exits with 1.
- On `local`, a running peer reads the bytes of a failed write. `--discard-lock-log` may undo a concurrent `evict --keep-out`.
- Back-to-back large prepares may starve the keeper's writes. In a mixed cluster, 1,025 orphans once remained after `PREPARED.END`.
- By reading: a void grant can fail while later names of its `acquire_all` stay granted, and a slow `NOTXN` request is cancelled if `begin_transaction` is refused.
