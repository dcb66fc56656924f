# The history check, and three leads

## Problem

An independent check of client histories under faults reported 113 violations in 4.5 million requests at 10b1764. Its recorder predated the
status `unacknowledged`, which explained most of them. Two were left: a stale value that was valid, and a token that fell. A trial of the test
scheduler added a third: a write returned `ok` while its node was paused.

**All three are refuted.** The check is now in `tests/history_check/`. With the noise gone, it found [one real bug](bugs/api-60-timeout-restarts.md).

## The stale value

A PW holder staged version `0xc00001749`, and converted to NL. The status was `unacknowledged`, so the recorder kept PW. At the next conversion, to EX,
it moved the staged version to the new record, and then overwrote it with `0xc00001757`. The reader got `0xc00001749`: the newest written value.
The checker found no record of that write, and reports this under the same name as a stale value.

| Experiment | 10b1764 | Now |
|---|---|---|
| The same calls, with the master and the disk paused: to NL and to CR, ordinary and persistent. Every read must be the newest written value, and never the one that is only staged. | 40 of 40 | 40 of 40 |
| Valid values in the random runs below | None stale | None stale |

`test_interrupted_conversions.py` keeps the experiment. It also accepts an invalid value, since a busy host can demote the master.

## The token

It rose. A `model_error` record has the expected number in `written` and the actual one in `read`, so the dump says that `0x92000004105` was expected and
`0x92000004111` seen. The engine had granted PW to EX before the cancel, and [an undone up-conversion leaves the higher token](../docs/reference/transaction-support.md#fencing-tokens).
The recorder knew that of rollbacks only, and then skipped its check. It now requires a token that is not lower after either, and an equal one otherwise.
The directed test sees the higher token with a local and a remote master, in both versions. The dump of a second `token_kept` violation was not kept, so that one is not examined.

## The write to a paused node

**Wrong guess:** a stale completion, from a node that stopped while it published. Tickets and contexts only rise, and the ring's position is stored after its entries.

| Experiment at 10b1764 | Result |
|---|---|
| 37,963 stops at random instants, beside four threads that attach, write and set values | Of 16,322 calls that began in a stop, none succeeded in it. No write was lost. |
| The same with the node left running, as a control | 2,855 of 4,180 succeed |
| The test's first steps on about 190 new clusters | No early outcome |
| The test under `nohup`, from a shell with job control that exits after the attach timeout | `ok` instead of `fenced`, 3 of 3 |

The trial had been started in that way. When a process group with a stopped member becomes orphaned, the kernel sends it `SIGHUP` and `SIGCONT`. The disk's log had
shown it from the start: the node opened its data connection 8.09 s after its join, so it had resumed, and the write was real. The test now checks that the node is still stopped.

## Other errors of the recorder

| Symptom | Cause | Change |
|---|---|---|
| It hung | *Hold at least* no longer reuses an attached lock. | It skips those. |
| `release_after_fenced` in a leave | One closed connection marked the whole process as fenced, while others still released. | Each connection has its own state. |
| `value_not_stale` after an eviction | A connection without a lock now continues in the next incarnation, whose write was dated to the former one's lease. | The connection ends with its incarnation. |
| None seen | A conversion that adds persistence can end as `unacknowledged`. | Such a lock may become an orphan, and need not. |

## Runs

Five nodes on three CPUs of a busy host. The checker detected every violation that it could plant: 33 kinds. No limit was changed.

| Version | Faults | Requests | `unacknowledged` | Violations |
|---|---|--:|--:|---|
| 10b1764 | All, 130 s | 1,787,948 | 31 | 2 `own_locks_listed`, 4 `submission_order`, 3 of the recorder in a leave |
| 10b1764 | Pauses and slow links | 1,066,161 | 26 | 1 `own_locks_listed` |
| Before the lock log | All, 130 s | 1,753,469 | 34 | 2 `deadlock_2_s`, an eviction, 8 of the recorder after that eviction |
| With the lock log | Stops of all nodes, of the keeper and of the disk, 70 s | 552,492 | 24 | None |
| With the lock log | All, 180 s | 1,418,398 | 75 | API-60 |
| With prepared transactions | The same stops, handlers and partitions, 90 s | 919,698 | 31 | None |
| After API-60's fix | All, 170 s | 1,558,404 | 69 | 12 `submission_order` |
| After API-60's fix, four nodes | Stops, and outages and hangs of 7 to 13 s, 150 s | 1,473,689 | 28 | None |

- `own_locks_listed`: a query listed a persistent lock as PW, 5 to 7 ms after its conversion from CW to PR had been received. It has not recurred with the lock log.
- `submission_order`: a request without a `queued` event was overtaken by one made up to 1.55 s later. The 15 that I read all crossed a link with a round trip of 0.5
  to 0.9 s. The promise counts from the arrival, which a client cannot see.
- The deadlocks of 2.1 s had a link of 0.88 s (DL-7), and the evicted node one of 0.83 s, beside a partition (NODE-31 or NODE-33).
- The second run ended early, and lacked a record for one planted violation: the orphaned process group above killed one of its nodes.

A global ID in the prepared workload names its rows. So every listing and adoption is checked for all rows or none, and the checks of orphans apply to each row.
When the recorder released one lock after each larger prepare, as a control, `prepared_atomic` and `prepared_listed` failed 213 and 159 times.

## In CI

The workload is not seeded, a run takes minutes, and its time limits need an idle host. So CI runs only the checker, on synthetic histories, and the directed tests.

## Two unexplained reports with direct grants

One run of 1.35 million requests on a busy host, shortly after direct grants and ordered requests were added, reported `submission_order` for a conversion and one `wait_has_blocker`.
Its history was not kept. A later run of 300,488 requests reported nothing, and neither did a separate checker on 14.4 million requests through 1,200 faults.

Both kinds were then reproduced, with a scratch build whose masters log each arrival and each queued request. **Neither breaks a promise, and neither involved a direct grant.**
The original two cannot be examined, so they may have had other causes.

| Report | What the masters' log shows | Change |
|---|---|---|
| `submission_order` of a conversion, by 1.2 s | Its node was the master, had just got a round trip of 0.67 s, and was demoted while the grant awaited its witness. The conversion had no `queued` event, and reached the successor 94 ms after the later one's call. | None to its limit. `submission_order_no_slow_link` counts the other cases by themselves. |
| `wait_has_blocker`, on a private name | The master granted its own request, and was paused and demoted before the delivery. The successor queued the resent request behind the witness record of that void grant, for 3 ms. | The check excuses that in a rebuild, if the requester was paused or cut off and the epoch changed. It already did for conversions. |
| `own_locks_listed`: PW after a conversion from CW to PR | The run had just started. By the code, CW ends only after the process's earlier asynchronous writes, so the query was right. The writes of that moment were not recorded. | PW is accepted after such a conversion. |
| `value_lasts` | An attached process converted down after its paused node's lease had ended. So the holder was fenced, and the value was rightly invalid. | An end after the last lease of that incarnation may invalidate. |
| `timeout_on_time`, on a socket | The recorder discards unpolled outcomes when its connection ends, and then counted that poll as empty. | That poll no longer counts. |

In the first four runs that reported `submission_order`, all 13 overtaken requests had a slow link. The worst case without one was 0.9 s. A later run had four of up to 1.08 s
without a slow link. In the one that I traced, a partition of 1.16 s had separated the requester from its master. The injector records only one side of a partition.

The recorder used to skip the order check for every lock of a repeated first name in `acquire_all`. The call breaks ties by index, so only the later ones are skipped now.
The plant for `orphan_has_origin` sometimes chose a name that this check does not cover, and now takes a prepared one.

## A review of the exceptions

A model compared each exception with the promises, by reading only.

| Exception | Verdict | Now |
|---|---|---|
| `submission_order` | Permitted: the order is that of arrival. `queue_order` has no tolerance, and also covers the later locks of `acquire_all`. | Unchanged |
| `value_lasts` | Permitted: the holder is past its incarnation's last lease. | Unchanged |
| `timeout_on_time` | Permitted: it ignores only the poll that ends in `fenced`. | Unchanged |
| `own_locks_listed` | Permitted, but too wide: it accepted PW for the whole PR hold, so a CW that never ended would pass. | PW is accepted only until a query during which the process has no write outstanding. A socket's lock keeps the wide exception, since the recorder cannot count its node's writes. |
| `deadlock_lowest_cost` | Too wide: any fault excused a cheaper request, and so did any concurrent victim. | Only a fault of a node or a link does, or a victim that may have shared a cycle with that request's transaction. |
| `wait_has_blocker` | **Not permitted:** a rebuild may delay a request, but not queue it without a blocker. The exception covers every conversion near any rebuild. | It stays while [ORDER-200](bugs/order-200-queued-without-blocker.md) is open. |
| The simulator's `may_precede_handover` | Its 100 ms are an [unavoidable](view-lease.md) and listed limit. Its first term was **not permitted:** it excused any request of a demoted node, also one that a healthy master had served. | That term applies only if no other node has answered the lock. |
