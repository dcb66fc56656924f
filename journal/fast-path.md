# The fast path for delegated locks

## Problem

About 40% of the requests of `ticketing` are covered by a delegation, and need no message. Under the engine's mutex, eight
threads took such locks more slowly than one. With an engine thread each would cost a round trip, and often a wake-up.

## Design

As in PostgreSQL, a session records the lock in a slot of its own, and a conflicting request moves the slots into the main
table. PostgreSQL guards the slots with a lightweight lock. A session here may stall or die at any instruction, so each
slot is one atomic word instead.

| Option | Verdict |
|---|---|
| A holder count per delegation | Every grant writes one shared cache line, and a dead process leaks its count. |
| Slots, with the recall answered once the rings have drained | The rebuild's cursor could pass a lock that is added later. |
| Slots, taken over inside the engine's call that closes the delegation | Chosen. Nothing else in the engine sees a fast lock. |

Only the last was built. Three other shared writes had to go: the handles' reference count is now per thread, a transaction
reaches the engine only with its first other operation, and a slot keeps its lock's index from one lock to the next.

A recall reads the slots of every active session. So a delegation is published only after 32 grants in 100 ms.

## Memory ordering

The session stores its slot and then loads the delegation's token. The engine clears the token and then loads the slot.
`fast_slot_test` runs the production template under every schedule of the two, on a model with store buffers. In each, the
engine ends with exactly the locks that the client believes it holds. With weaker stores the same checker finds a lock that
the engine misses. The model does not reorder loads.

**Wrong first design: a slot that names the delegation by its table index.** A session can stall after its lookup, while the
entry is reused for another name. The engine would then take over a lock on the wrong name. The slot therefore holds the
token of one publication, and the test includes that reuse.

## Active sessions

At first a recall, and each read of the statistics, visited every session: two cache misses each, for thousands of sessions,
on the engine thread. The gain of the fix was not timed by itself.

| Option | Verdict |
|---|---|
| A session announces itself with its ready bit, and a recall reads those bits | Not built. Each process has its own bitmap, so a recall would have to drain the doorbells from inside the engine. |
| The engine lists the sessions that have submitted, and any other takes the slow path | Chosen. A cold session pays one local round trip. |

The word `is_active` follows the token's protocol, and `fast_slot_test` checks it in the same way.

The list was first bounded by a count of 64. With 5,000 sessions, each was then deactivated before its next transaction, and paid a sleep of
35 µs to save visits of about 0.3 µs. Since 9e151e2 a session leaves after 32 scans in which it took no fast lock, which bounds
the cost of scans per request. That also made it affordable to publish a delegation after 8 grants, instead of 32 in 100 ms.
A rarely used publication can now occupy the table entry of a hot one, so 512 grants of others displace it.
Both together save [15% of the CPU](wake-order.md#each-change); they were not timed separately. Scans take 1.4% of a 4-core machine.
A delegation with too few grants to be sampled expires although it is in use, and is offered again.

## Upgrade rights

A conversion under an [upgrade right](upgrade-rights.md) needs no message, but was one of a blocking transaction's four sleeps.
Since d850c34 the engine offers the right of a session's latest grant in one word. The session swaps in its mode, and the engine
exchanges the word before it answers a recall, converts the lock or reports it. The session also writes an operation that orders the
conversion before its process's later calls, but rings no doorbell.

- *Not built: that operation is an ordinary conversion.* After another thread's conversion down, it would request a mode that nobody awaits.
- A lock with an earlier conversion takes the slow path. The engine may not have run that one yet, and would run it second.

| `processes`, with a switch in one binary | Without | With |
|---|---|---|
| [8 machines](wake-order.md#second-series) of 4 cores, offered 380,000 requests/s in 16 regions; single runs | 300,000 at 60 µs | 324,000 at 56 µs |
| One host, p99 at peak in µs, three runs; "without" also lacks two variants that gained nothing on machines | 933, 1,097 and 1,327 | 851, 913 and 1,622 |

So the gain in latency is not established.

## Limits

- A transaction whose first lock is fast counts its age from the transfer or from its next request, in the choice of a victim.
- Joined transactions, persistent locks, and threads other than the one that began the transaction use the engine.

## A result 100 times lower

At e562011, `call_benchmark --benchmark_filter='features|delegated'` gave 41,000 delegated locks a second on one thread, and 190,000
on eight. `delegated` alone gave 3.9 and 34 million, in one run on another host. There, the preceding case with 100,000 orphans got the
requester demoted for 2.3 s, and a demoted node gets no delegation. That is the probable cause, but the low rate itself was not
reproduced: the promotion came first.

## Slots of an event loop

A session had 64 slots, which suit a thread with one transaction. [`national`](national-steady-state.md) runs hundreds on one thread, so most of its delegated
requests went through the engine.

| Option | Verdict |
|---|---|
| 1,024 slots, in blocks of 128 KiB | Built as a trial: the median request fell from 25–37 µs to 3.5. It halves the documented number of threads under `RLIMIT_FSIZE`. |
| A second block for the slots of a busy session | Not built. The engine would have to map and activate it. |
| 384 slots of 48 bytes, with a submission ring of 41 KiB instead of 52 | Chosen. One thread writes all slots, so they need no cache line each. |

The search was first-fit, which is linear in the held locks. It is now next-fit over the slots in use, for at most 48 steps, and then adds a slot.
