# The simulator

## Problem

The engine's races need two or three events within one round trip: a release that crosses a view
change, a grant that arrives just after a lease lapsed. Multi-process tests reach few such schedules
per minute, and cannot repeat one. The simulator has to reach many, and to judge them without
trusting the engine.

## Decisions

**Judge from the applications' view.** The checks read calls and events, never a master's queues.
A check of the queues would repeat the engine's logic, and would miss bugs between the master and
the application: four of the seven below lie wholly in the requester. The price is that every check
must allow for messages in flight, which caused most of the false alarms below. Two facts do come
from the engine: the sequence number of a queued request, which the order check verifies against
what applications can observe, and, for the deadlock oracle only, which grants are in flight.
Without the second, a request that the master has already granted seems to wait for a later
conversion, and the oracle would accept a victim of that phantom cycle.

**Faults declare what they excuse.** Each fault records its silence, the nodes that it may get
evicted, and how many. Time bounds such as "every blocker has its notice" apply whenever the cluster
has been stable for 20 network delays plus 5 ms, and not only at the end of a run.

**Bursts instead of a steady load.** A failure takes over a second to detect, and a race lasts
microseconds. So the workload idles, and issues 150 operations within a few round trips around
faults and view changes. A seed averages 4 simulated seconds, 320 grants and 9 ms of CPU time.

**Most seeds leave out most operations.** Otherwise cancels and timeouts would end the waits that
the deadlock and liveness checks need.

## Bugs found in the engine

Each now has a script in `tools/simulator/tests/regression_test.cpp`, which fails without the fix.
Frequencies are from the run that found the bug; the workload changed between runs.

| Bug | Check | Frequency | Fix |
|---|---|---|---|
| A same-mode conversion at its timeout was granted with an invalid value, with no failure anywhere. | `value` | 3 in 200 | It fails with `timeout`. |
| At the stall bound the master dropped a queued request, and granted a later one before the owner knew. | `order` | 1 in 6,000 | The request keeps its position until its owner withdraws it. |
| A request blocked by a crashed holder waited without bound while the disk was unreachable, since the holder could not be evicted. | `liveness` | 1 in 6,000 | Silent holders count as departed for the stall bound. |
| The purge of a dead writer invalidated the value that its adopter had already written. | `value` | 1 in 60,000 | The adoption marks the dead lock. |
| A release was acknowledged once this node saw the master depart. Another member, still in the old view, then read a stale value from that master. | `value` | 1 in 50,000 | The acknowledgement waits for every flush marker. |
| A conversion from PR to CW whose grant was withheld by a lapsed lease counted as a PR holder, which closed a phantom cycle and cost a victim. | `deadlock` | 1 in 50,000 | Such a lock is reported as CR. |
| After the first fix, a notice that waited for a withheld grant was lost when the request timed out. The first repair then delivered some notices twice. | `notice` | 1 in 50,000, then 1 in 5,000 | Only a same-mode conversion delivers it. |

One finding was left as documented behaviour. An acknowledged down-conversion that reaches its
timeout is reported granted, although it may not be visible yet. A failure would tell the caller
that it still holds the old mode, which is worse. The checks exempt exactly this case.

No seed found a bug in membership.

## False alarms

| The check assumed | Why that is wrong |
|---|---|
| A partition evicts at most its smaller side. | A node that has just joined does not count towards its side. Each join now adds one to the allowance. |
| A link stall under 850 ms evicts nobody. | Peer heartbeats are 250 ms apart, so a stall of 770 ms can be 1 s of silence. |
| Every member of a view is running. | A process can die while its join is in flight, and the join still commits. |
| A value that anyone has read is visible to later readers. | A down-converter reads its own write before the master has it. |
| An evicted node's try-locks and writes obey the rules. | It no longer hears of releases, and its writes may be void. |
| A stable cluster answers within a fixed time. | With a request window of 1, a node's requests are answered one after another. |
| `delegation_lifetime` may be 0. | The engine then spins, but the configuration refuses that value. |

The script for the hot lock first limited the bytes per handoff to 500, a guess, and measured about
535. The detector's traffic follows the elapsed time and not the handoffs, so the script now checks
the number of rounds against the elapsed time. [The review](review.md) tightened that check, and
added a bound on the bytes.

## Planted bugs

35 bugs, one at a time, in a scratch copy. "Seed" is the first failing seed, counted from 0, with the
simulator as it was then.

| Area | Planted bug | Check | Seed |
|---|---|---|---|
| Queues | A compatible new request passes waiters. | `order` | 0 |
| | A compatible conversion passes queued conversions. | `order` | 6 |
| | PR to CW is granted without the provisional PW. | `liveness` | 69 |
| | A new holder gets no notice for the waiters behind it. | `notice` | 0 |
| | A release is acknowledged without asking the master. | `contention` | 46 |
| | An answer is accepted for any attempt. | `exclusion` | 344 |
| Directory | An erased resource keeps its directory entry. | `leak` | 0 |
| | A moved shard answers before its registrations are in. | `exclusion` | 0 |
| | Requests of an earlier epoch are routed. | `contention` | 9 |
| | Resources are erased during a rebuild. | `liveness` | missed in 10,000, then 2,836 |
| | A removal erases another master's entry. | none | missed in 10,000 |
| Rebuild | Restored waiters are not sorted. | `order` | 34 |
| | Restored conversions are not sorted. | `liveness` | 4,742 |
| | The new master's sequence ignores the restored ones. | `order` | 10 |
| | A CR holder's value counts as the latest. | `value` | 337 |
| | A dead writer leaves the value valid. | `value` | 10 |
| | The rebuild does not wait for the recovery. | `liveness` | 0 |
| | The stall bound is 75 s. | `delay` | 27 |
| | A restoration report of an earlier epoch counts. | `exclusion` | missed in 25,000; script |
| Leases | Grants are delivered with a lapsed lease. | `lease` | 25 |
| | Survivors wait 3% less than a lease. | `exclusion` | 3 |
| | The lease runs from the reply. | `lease` | 329 |
| | Delegated grants ignore the lease. | `lease` | 4,962 |
| | Heartbeats age during a disk outage. | `eviction` | 736 |
| Delegation | A request is queued before the recall is answered. | `order` | 2 |
| | A try-lock conflicts with an unused delegation. | `contention` | 13 |
| | PW does not recall CR delegations. | `value` | 38 |
| | A dead master's delegation still grants. | `protocol` | 7,255 |
| | An upgrade right survives its recall. | `exclusion` | 3 |
| Deadlocks | Concurrent rounds ignore each other's victims. | `deadlock` | 397 |
| | An attach starts no round. | `deadlock` | 77 |
| | Only the victim is confirmed. | `deadlock` | 378 |
| | A waiter whose grant is in flight waits for a later conversion. | `deadlock` | missed in 10,000, then 2,065 |
| | The cancel hits any request of the victim's lock. | `deadlock` | missed in 10,000, then 13,850 |
| | The confirmation ignores lock versions. | `deadlock` | missed in 50,000; script |

Six were missed at first. In each of the five that were later caught, the checks were sufficient and
the schedule was missing. These were added together, so the gain of each alone is not known:

- a view that one node never sees, while another joins and leaves;
- chains of faults at rebuild phases, weighted towards stalled links and graceful leaves;
- series of short link stalls under a raised load, so that one link stalls for a whole round;
- a new conversion right after a cancel.

Seeds then caught three. Two still need a script, in `tests/rare_schedule_test.cpp`. The sixth, the
removal, appears to change no behaviour: an entry names a new master only after the old master's
removal has arrived or the old master has departed, and its messages are then dropped. That is an
argument and not a proof, and the bug was not run again on the stronger simulator.

Four planted bugs needed more than 4,700 seeds, so the 5,000 of CTest catch them only by luck. Run
100,000 after a change to the protocol.

## Planted bugs as a command

The edits above lived in a scratch copy, so they were written again for today's source, as `tools/planted_bugs/bugs.toml`.
`scripts/plant-bugs build --jobs 4` compiles one file per bug, and took about 7 minutes for 97 bugs on a busy host.

At commits 6986a10 and 36d5b75, all 35 are caught, and so are 28 for the races of a [takeover](takeover.md). That includes the removal,
which a unit test of the directory catches. The first check to fail often differs from the table, because an assertion or the new
check of fencing tokens comes earlier. The race between resolvers has two bugs, and so has a handler that exposes a logged seat.

These escaped at first, from 3,000 to 8,000 seeds or from their old script, and now have a script each:

| Bug | Why |
|---|---|
| A report of an earlier epoch counts | Its script no longer produced such a report. |
| The confirmation ignores versions | Members now send their holds with their waits, so the script's hold came too late. |
| A recovery waits for every lease | The crash loop's timing left a gap. |
| Delegated grants ignore the lease; a dead master's delegation grants; a cancel hits any request; holds are not confirmed | Rare schedules. |
| A witness trusts incomplete records, or records across a skipped epoch | Rare schedules. |

Two scripts had silently stopped testing their race, which only a repeatable command could show.

No seed in 3,000 noticed that a master hid its frozen shards from its witnesses, since faults came only as a phase began. A new
fault class delays the handlers and adds demotions and crashes meanwhile. Seed 1,671 then caught it.

## The long run

Seeds 0 to 99,999 passed at the commit "Allow for the admission window in the answer deadline":
110 simulated hours, 32 million grants, 957,000 deadlock victims and 1.45 million rebuilds, counted
once per node. The run took 15.5 CPU minutes, and 3 min 34 s on 16 threads of a loaded machine.

## A false leak

After resources began to move on a join, 1 of 100,000 seeds (96554) reported two leaked resources. No
resource had moved in it. A partition of 1.002 s had caused an eviction 40 ms after it healed, the workload
had finished meanwhile, and the recovery handler then adopted two locks that nobody was left to release. The
scenario now waits for the cluster to be stable again and drains a second time. The leak check is unchanged.

## Two open seeds at e562011

The value rule of 6fb96e3 has since removed both faults, and scripted tests cover them.

`interlock-simulator --count 100000` had no failure at c1b2546, and two at e562011. In both, a demoted master that does not know it
yet sees the last lock of a resource end, shortly after its successor has granted a new one with an invalid value. Some lock was
held throughout, so the value should have lasted.

| Seed | The former master | The successor's readers then get |
|---|---|---|
| 48538 | hands nothing over | an invalid value instead of an empty one |
| 12374 | clears the value, grants a late request, and hands the empty value over | a **valid, empty** value instead of the last write |

**Wrong guess: that the idle resource had expired.** Deferring the expiry until the disk had confirmed the view changed nothing, because
`Master::finish_operation` clears the value at once. A fix must keep that value for the handover until such a confirmation.

## A position from the epoch of a move

In seed 74790 a master queued and granted a persistent request during a join and then moved the resource, so the undelivered grant was
restored as a request, at a position above those that the new master assigns by submission time. A resource that has queued a request in the
current epoch now stays with its master (`JoinTest.KeepsPositionOfRequestWithUndeliveredGrant`).

## A cycle behind an undelivered grant

Seeds 142175 and 185947 kept a cycle for over 2 s, because a request whose grant waited for a lapsed lease was reported as neither a
wait nor a hold. Such a request now keeps its queue position in the reports; reporting it as a hold was rejected, because a failure
of its master voids the grant, and a conversion that seemed to wait for it would then be a false victim.

That left out a request that was granted on arrival, which has no position.

| Option | Verdict |
|---|---|
| Report the grant as a hold | Not built. If it then times out, the application never held the lock, and a conversion that waited for it was on no cycle. |
| Give it a position and a `queued` event | Not built. A try-lock cannot have either. |
| Report it as the first of its queue, and restore it as a held mode if its master fails | Chosen. Without the second half, a failure lets later requests overtake it, and dissolves the cycle. |

The model now has these edges, for both the victims and the 2 s bound, and checks that nothing overtakes such a grant. A queued
conversion that waits for an undelivered *new* lock still has no edge, because that request is neither held nor ahead of it. Its cycle closes
with the delivery.

Two guesses were wrong:

- That every such grant can be kept. In seeds 506388 and 528805, a node that had not noticed its demotion granted itself a lock after
  the new master had queued others. A grant now outlasts its master only if its owner has been serving since. In seed 639610, the
  owner's demotion came during the restoration.
- That contended resources could then move in a join. A request keeps its old position while its grant is in flight, and the new master's
  positions are lower.

## One orphan with two adopters

In seed 725943 a recovery handler adopted the entry of a failed adopter, a late snapshot then removed that entry because the adoption had
been cancelled, and the keeper accepted a second claim. The handler's adoption now gets `retryable` if the entry is gone after the
grant's barrier (`OrphanTest.RecoveryHandlerDoesNotAdoptEntryOfCancelledAdoption`).

## All planted bugs before 0.5.0

One run on a busy host caught 189 of 198. Before it, two tests had been tightened because later mechanisms masked their bugs: `dropped-request-awaits-flush` and `delegated-grant-without-lease`.
Seven of the other nine are caught now, one was harmless and is deleted, and `registration-drops-clock` is **not caught**. The 189 were not run again.

Four had ended with an error. `demand-precedes-repair` no longer compiled, and the seed of `registration-drops-clock` failed without the bug, through an error of the order check.
For two of `api/rollback-*`, `api_model_test` failed without the bug while the host was suspended. Three are caught in a second run. With `registration-drops-clock`,
no seed from 0 on failed before two searches were stopped, after 8 minutes on one thread and 4 minutes on eight. Five other messages carry the clock too, and may mask it.

Five had escaped:

| Bug | Why it escaped | What catches it |
|---|---|---|
| `orphan-hides-witnessed-adopter` | A guard has its own rule now, and the test's guard had ended before the crash. | `RetainsWitnessedLockOfAdopterBesideLockOfFormerHolder`: a second, deferred guard delays the keeper's reply, so the former holder restores its lock. |
| `bound-stops-stall-timer` | A `StallNotice` also ends the request, at an age of 8.5 s. | Its test adds a later request, which only the master can refuse within 1 s. |
| `trusts-records-across-skipped-epoch` | The test's name kept its witness, so no grant could bypass that node. | `TrustsNoRecordsIfWitnessChangedInSkippedEpoch`. The disk must return before the links, which deliver every view. |
| `stall-withdraws-guard` | The keeper repeats its oldest guard at once, and a master keeps its own replaced lock in NL. | `OutlastsStallBehindAnotherDeferredGuard`: the second guard is repeated only after the first one's grant. |
| `cancel-reaches-next-transaction` | It is harmless. | Deleted. |

The deleted edit left a handle's record in the state `transaction` instead of `ended`, if the transaction ended without the engine. Nothing can observe that:

1. `make_next_handle` adds 1 to the generation in both states, and `ClientTransaction::begin` has stored that generation. So a late cancel names no later transaction.
2. Only `has_live_owner` distinguishes the two states, for the owner of a record in the state `lock`. A lock gets that state by a request, which announces its transaction,
   or by a transfer, which changes `transfer_count`. Both set `needs_engine`, and the edit then stored `ended` too.

Seeds 308840 and 409576 reported a cycle of 2 s at the moment when it closed. The check dated the wait of a request in a sequence from its call, although its persistent predecessor had just been granted.

## Fresh seeds before 0.5.0

Five of 180,000 seeds failed. The 80,000 from 20270110 and 20,000 each from 1020270110 and 2020270110 ran at de5b6836, and 20,000 each from 3020270110, 5020270110 and 7020270110 at ea90e43c.
Those from 4020270110 did not finish within 400 s. The causes below come from reading the traces, and no check has been changed, so all five seeds still fail.

| Seed | Report | Cause |
|--:|---|---|
| 20277576 | A victim was never on a cycle. | The check. A grant was handed over, and its owner's demotion then made it a waiter again. The model clears `grantor` only on the grantor's demotion, so it misses that wait. |
| 20325872 | An adoption has no answer. | The check. It samples the exemption for an overlapping orphan every 25 ms, and the orphan was purged between two samples. |
| 20331672 | `retryable` without a cause | Probably the check. The request had waited 8.5 s through faults, and a slow demoted member counts for up to 1 s after the cluster is stable. |
| 2020284788 | `prepare_rollback` returned true. | Probably the simulated client. Its node had been evicted, and the model no longer has the held mode that the client compares with. |
| 5020275108 | An adopted lock is no orphan. | [The check (REC-65).](bugs/rec-65-lowered-orphan-of-handler.md) A handler adopted a range in EX, lowered it to PW and orphaned it. Three adoptions in PW got `retryable`, and a second handler then adopted it in EX. |
