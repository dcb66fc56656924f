# One explicit owner for each lock

## Problem

Deadlock detection must know which locks stay held while a request waits. For a transaction that is given. For other locks, the Python client
worked it out at each wait, from the open `with` blocks of the waiter and of every task that awaited it. It read asyncio's `_callbacks`, `_fut_waiter`
and closure variables for that, and sent the result with `LOCK.GROUP` and `LOCK.DEPEND`. Each repair left a remainder, and seven were open:

| Cause | Bugs |
|---|---|
| An edge was sent at the start of a wait, and withdrawn at its end | CLIENT-50: the withdrawal was late. CLIENT-51, CLIENT-54: the edge was shorter than a detection round. |
| The client guessed who keeps a block | CLIENT-53 |
| Directed edges were a second kind of vertex in the detector | API-49: 8 s for a dense graph. API-53: a node was demoted as slow. |
| A group outlived its transaction | API-55 |

The first row cannot be repaired. An edge that ends with the wait hides the cycle of a poller, and one that lasts longer is false for someone who has stopped waiting.
So ownership must be a statement of the program, and not an observation.

## Options

| Option | Result |
|---|---|
| Keep the inference, with a second connection for withdrawals | Not built. It ends only CLIENT-50. |
| No inference, and `LOCK.GROUP` for the waiter's own blocks | Built first, as 801da7d2, so that the detector could lose its dependencies. It ended CLIENT-50, API-49 and API-53. Polling still hid cycles. Two scripts failed in which a task holds a lock while its child waits in the task's transaction, and one lock could not serve two waits. |
| A library transaction for each owner, from its first lock | Not built. Each uncontended lock would pay for a begin and an attach, which waits for the engine. Each idle thread would use up `max_transaction_count`, and prolong a leave. |
| An owner ID in the engine's lock record | Not built. It needs no transaction, so nothing could refuse it. But every user of a lock's transaction ID would learn a second source, for a feature that only the socket has. |
| The request names its owner, and the server attaches only contended locks (chosen) | An uncontended lock stores 8 bytes. |

Only a lock that is queued, or has blocked a request, can be on a cycle, and the server sees both events. So `LockOwners` begins a transaction for an
owner when that has a queued request and a second contended lock. No round trip to the client lies between the event and the edge.
`test_transaction_ids_follow_random_changes_of_owners` compares the resulting IDs with a model.

If the node refuses that transaction, the owner's queued requests fail with `TRYAGAIN`. Keeping the old ID was API-55, and keeping none hides a cycle.

## Which thread or task

- **A thread that has a transaction is one owner with it.** Otherwise `with client.acquire(a): transaction.acquire(b)` is two owners, and its deadlock is missed.
  A child that is only given the transaction keeps its own other locks apart. Merging them would make siblings that wait for each other's locks a false cycle.
- **`request_lock` counts from its grant or its first wait.** Counting it at once is simpler, but two existing tests hold a lock, queue a second on that name, and
  then release the first. Such a program has no deadlock. From the first wait on, the request counts for good, which is what ends CLIENT-54.
- **A conversion counts for the lock's owner.** If it moved the lock, `wait_for(lock.convert(...))` would leave it to a task that has ended.
- **`with lock` moves it.** That is how a program hands a lock over.
- **A context variable, checked against the thread's ID, names the owner.** `threading.local` would give two trio tasks that reuse a worker the same owner, so that the
  second is a false victim behind the first. A greenlet has its own context, so the client imports no library. An asyncio task inherits its parent's context, so `interlock.aio` uses `current_task()`.

**What users lose.** A cached lock needs `owned=False`, since detection starts after 5 ms, and a notice thread can be slower. A cycle through an awaited task that has no
transaction needs a timeout. A request counts after a `wait_for_grant` that has timed out.

## Conversions between CW and PR (CLIENT-55)

The client requested PW, so that it could still revert. But a queued lock counts with its requested mode, so a PR request behind it seemed to wait for the converter's other requests.

**Wrong guess: that the grant could become a real PW, which would leave the client unchanged.** The cycle then appears between the grant and the down-conversion.
The engine already has the right state: it keeps both modes until a confirmation, and counts only the new one for 0.5 s. `KEEP` leaves that confirmation to the client, and
`LOCK.REVERT` withdraws the grant. The client keeps the old mode in its own state until it confirms. If it believed in PW, a racing conversion back would pass for a down-conversion.

## Greenlets

The client failed under gevent and eventlet, which remove `select.epoll`. Its thread would also have blocked every signal of the process. It now waits through
`selectors` and `threading.Lock`, which both libraries replace. The [direct exchange](python-client.md#direct-exchanges) needs epoll, and stays where the standard library uses that.

`fork()` copies a greenlet, unlike a thread. Closing the inherited socket made libev abort the child, so the child now replaces the descriptor. The copy also must not read the shared eventfd.

**Two uses of CPython's behavior remain,** and neither concerns a concurrency library.

- `protect_entry` still changes one operand of a function's bytecode. Without it, a signal at the entry of `__exit__` leaks the lock. Three public replacements were considered, and none built. A finalizer on the
  bound method cannot tell an interrupted call from a read of the attribute. A primed generator is inside its `try` when it resumes, but takes no keyword argument, and cannot serve two threads.
  Wrapping the signal handlers misses those that are installed later.
- `exit_globals.py` has nothing to do with owners. Without it, a finalizer at the exit leaves an orphan where it released a persistent lock (CLIENT-41).

## Cost

Two nodes and the clients on four CPUs of a busy host. Against 10b1764, alternately, in three runs:

| µs | 10b1764 | bf32402e |
|---|---|---|
| Lock and release, median; both clients on the new node, alternating every 100 calls | 140, 135, 141 | 137, 136, 141 |
| Transaction with one lock, the same | 580, 457, 238 | 589, 455, 245 |
| Conversion between CW and PR, the same | 183, 219, 186 | 181, 212, 185 |
| Lock and release, each version on its own cluster | 178, 160, 127 | 210, 191, 176 |
| The same with `interlock.aio` | 204, 176, 135 | 199, 151, 138 |
| Three nested locks, contended by three processes, per iteration | 569, 395, 399 | 374, 287, 362 |
| `lock.mode` | 2.6, 3.9, 2.6 | 4.6, 4.5, 4.3 |

The fourth row suggests 35 µs more, which the first row excludes for the client. The node also differs in other commits, and the next row shows no such cost.
`lock.mode` peeks at the socket instead of polling it, and pays for the exception. A transaction sends `TXN.OWNER` in the same write as `TXN.BEGIN`.

The dependencies took 1,203 lines with them, 654 of them in the core and the library.
