# The removal of direct grants

[Direct grants](direct-grants.md) let a holder grant the next waiter without the master. They caused five bugs in 0.5.0: LOCK-1, with two EX holders, and LOCK-3, 11, 12 and 13.
The rule was set before the measurement: they stay only if they cut the p99 of `national` by 15%. They did not. **The last measured commit that has them is 03995886.**

## Measurement

03995886 against itself with `can_plan_grants` false, alternating on a 32-core AMD EPYC that ran nothing else. Release builds, 8 nodes, seed 4421. No run had a violation or an abort.

| Workload | Figure | With direct grants | Without |
|---|---|---|---|
| `national --round-trip-us 100 --duration 5`, 64 million locks | p99, ms | 11.7, 5.7, 6.4, 6.7 | 7.3, 7.4, 7.2, 6.3 |
| | p50, ms | 2.36, 1.87, 2.02, 2.08 | 2.13, 2.13, 2.09, 1.88 |
| `hot-row --duration 2` | Handoffs/s | 59,300 to 63,800 | 30,800 to 35,200 |
| The same with `--round-trip-us 100` | Handoffs/s | 38,700 to 41,500 | 6,700 to 7,000 |

The medians of p99 differ by 9.5%. The first run waited 51 s for the host's CPUs, and without it they differ by 12%. The ranges overlap, but the gain is probably real: it is about what 47 hops in place of 54 predict.

**The costs:** that tenth of `national`'s p99; a factor of 1.9 on `hot-row`, and of 5.9 at a round trip of 100 µs; and a fourth hop for a contended page.
The factor of 5.9 exceeds the 2 of the hop count, since most direct grants of `hot-row` stayed within one node.

**The gain:** every grant is the master's, so no lock is retained because two nodes failed during a handoff, and none for a master's request that was only planned. No conversion, adoption, handover or recovery waits for the recall of a chain.

## What `hot-row` can win back

Little. Its sessions are on all nodes and are served in arrival order, so each handoff is a release to the master and a grant from it: one round trip. The master's own sessions save a hop on each side, and spend both on the witness.
The limit below is that round trip plus the 24 µs of [a bare TCP exchange](direct-grants.md#roofline), which was measured on another host.

| Added round trip, µs | Limit per handoff, µs | Measured | Largest possible gain |
|--:|--:|--:|--:|
| 0 | 24 | 28 to 33 | 1.2 to 1.35 |
| 100 | 124 | 142 to 150 | 1.15 to 1.2 |

None of these was built:

| Option | Verdict |
|---|---|
| Grant the waiters of one node together | It breaks the order of the queue, or lets that node grant without the master. |
| Move the resource to its busiest node | No node has over an eighth of the requests. |
| Record the master's next request at the witness in advance | It saves two hops in one of eight handoffs, so at most 12%. But a failure of the master would again retain locks that nobody held. |

## Nodes of 0.5.0 in the same cluster

Only a master of 0.5.0 plans a direct grant. A new node ignores `SuccessorMessage`, `DirectGrantMessage` and the flag 128 of a grant, and answers each recall at once: `DirectGrantDecliner`.

| Option | Verdict |
|---|---|
| Ignore the recalls too | No. If both ends of a chain's first grant are new, the chain never ends, and the master defers conversions, handovers and recoveries forever. |
| Keep the requester's half until the upgrade is finalized | No. It keeps the state of LOCK-1, to save a hop during an upgrade. |
| Decline, and answer recalls | Chosen |

The proof assumes only that each link is FIFO. It shows that a new node does only what a node of 0.5.0 may do.

- **As master** it names no successor. A holder of 0.5.0 sends a direct grant only while its lock is bound to the master ID that named the successor, and reports only to that one. A handover moves
  no resource that has a chain, and a takeover changes the master ID. So no direct grant concerns a new master's locks, and a report that reaches it is a protocol error.
- **As holder** it sends only its release or update. So does a holder of 0.5.0 whose lease has lapsed for that instant. The master then clears the predecessor of the next planned grant, and makes that grant
  itself, with the planned token and its own copy of the value, which the release has written. The blocking notices of `SuccessorMessage` only repeat those of the master's `Granted` and `Blocking`.
- **As waiter** it ignores the direct grant. So does a waiter of 0.5.0 whose lease has lapsed for that instant. The holder's report carries its written value and precedes its release, and the master then sends `Granted` with
  the planned token. The lock is held only from that message on, when the master has recorded it. The master may hold that message for `max_release_delay_ms`, which is 1 ms by default.
- **A recall's answer** promises that the lock neither sends nor accepts a direct grant up to the recalled token, and that each earlier one has been reported. That is true of a new node at every instant.

So **exclusion** and the **values** are those of the master's queues. **Tokens** rise in the order of the plan, which is the order of the grants. **Progress** needs the master's grant and the answer to a recall, and neither waits for anything but a link.
A master infers earlier grants from a successor's report only along direct grants, so that inference never passes through a new node. If both ends fail, it retains the waiter's request as an upper bound, which is safe for a waiter that never had the lock.

This does not repair 0.5.0: LOCK-1 remains possible while a master and the nodes of its chain all run that release.

## Tests

`tests/upgrade/check_direct_grants.py` runs real nodes of 0.5.0 and of the working tree in each role. It pauses the master during a release, so a direct grant is visible: its control, with three old nodes, gets one.
It also crashes each role during a handoff. With `-m manual`, 18 sessions on 6 nodes of both releases queue for 4 names through 8 crashes, and check exclusion, tokens and values. Six seeds had 229,000 grants and no violation.

That load first failed with `TRYAGAIN`. The crashes followed each other so closely that they counted as one failure of over 7.5 s, after which the refusal is the documented behavior. It now pauses between them.

The simulator's handoff seeds remain, with their faults at a contended grant of the master. The regression scripts of the five bugs remain too.
