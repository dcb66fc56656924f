# Arguments that depend on the order of different links

Each link is FIFO, and nothing orders two links. 0.5.0 granted EX twice because one proof forgot that ([LOCK-1](bugs/lock-1-stale-successor.md)), and 180,000 seeds missed it.
This lists each place where a node gets messages about one lock or name from two senders. It comes from reading the master, the requester's link, the handover and the takeover. It does not cover pages or the keeper.
The first five rows are of direct grants, which have since been [removed](direct-grants-removal.md).

| Two senders | What could go wrong | Why it does not, or the fix |
|---|---|---|
| A direct grant, and the master's `Queued` | The grant arrives first. | It is stored, and accepted only after `Queued` for the same attempt. So every earlier message of the master has arrived. |
| A direct grant, and the recall of its own plan | The master has ended the chain, and the grant still happens. | The master ends it only on an answer from one end of the first grant. The sender then has no successor, or the receiver refuses tokens up to the recall's. |
| A direct grant, and the recall of an earlier plan | The lock passes the grant to an outdated successor. | **Was wrong.** It now ignores a successor whose token is not above that of its own grant. |
| The sender's report, and the successor's | The master applies them in reverse. | The successor's report proves all earlier grants. The senders' updates are ignored up to their own reports. |
| The successor's report, and the sender's eviction | A stale value becomes valid. | **Was wrong** ([LOCK-3](bugs/lock-3-late-report-revives-value.md)). The end of the chain invalidates again. |
| The source's `Suspend`, and the destination's `Rebind` | The `Rebind` arrives first. | The source transfers only after the owner's reply to `Suspend`. |
| The source's answer, and the destination's `Rebind` | The answer arrives for a lock that has another master. | **Was wrong** ([LOCK-20](bugs/lock-20-answer-follows-rebind.md)). Each answer after a `Suspend` now repeats the suspension. |
| The destination's `Rebind`, and a new view | A lock is taken for lost, or for safe. | Only the flush markers decide, and each follows its sender's `Rebind` or `Resume`. **The index by name and the undelivered grants did not wait for that** ([LOCK-2](bugs/lock-2-lost-lock-not-indexed.md), [LOCK-16](bugs/lock-16-rebind-loses-undelivered-grant.md)). |
| A predecessor's `Transfer`, and a request for the name | The directory node creates a second resource. | It asks each predecessor first, whose reply follows its transfers. |
| A witness's record, and the master's answer to itself | The lock is used before a second node knows it. | The answer waits for the acknowledgement. |
| A witness's record, and a survivor's restored lock | The survivor's lock is taken to show that the record is outdated. | That holds only if the survivor still has the lock at the master. **A persistent lock may have been replaced** ([PREP-20](bugs/prep-20-replaced-lock-cancels-retention.md)). |
| Registrations, and the expiry of a lease | Records end before the directory knows their names. | **Was wrong** ([LOCK-10](bugs/lock-10-records-dropped-before-registration.md)). |
| A range waiter's report, and a converter's | The graph has an edge that never existed. | **Was wrong** ([DL-105](bugs/dl-105-range-exchange-false-deadlock.md)). |
| A forwarded request, and the same node's later direct one | The later one overtakes. | **Was wrong** ([ORDER-32](bugs/order-32-forwarded-request.md)). The later one now waits, at the origin or at the forwarding node. |
| The reports of dropped requests, and a registration or transfer, against a node's later request | It is resent or routed first. | **Was wrong** ([ORDER-32](bugs/order-32-forwarded-request.md#across-epochs)). Every simulator seed now checks this order. |
| The notices of one request, and the resolver's query | A round sees one of two cycles. | **Was wrong** ([DL-100](bugs/dl-100-late-notice.md)). That request is now the victim. |

## Why the seeds missed them

Every link drew each message's delay from one distribution, and a fault delayed all links of a node, for a short time. LOCK-1 needs one link to stay slower than three hops over others. No seed cancelled a drain that had outlasted another epoch.

The mixed seeds divide each directed link's delay by 1, 10 or 100, for the whole run. Dividing keeps every time bound of the checks valid, so no check needed an exception. They also draw the features independently, and cancel drains.

Two checks look at hidden state, through the messages that announce it. `WitnessChecker` compares the records sent with the master's locks at each confirmation. `DemandChecker` looks for an unrestored lock at each answer to a demand.

| Fix taken out | First failing mixed seed | Check |
|---|--:|---|
| LOCK-1 | 493rd | token |
| LOCK-8 and LOCK-9, which share one | 4,513th | witness |

A wrong guess: cancelled drains alone would also find LOCK-2 and LOCK-10. Those need a crash at one message of a handover, so the schedule now has that. It was not enough: with either fix taken out,
15 CPU-minutes of mixed seeds passed. So only directed tests catch these two, and **the random seeds remain blind to them.**

The first directed test of LOCK-2 also passed without the fix: the scan of a small table restored the lock before the demand arrived. It now has 2,000 other lost locks, and fails.
