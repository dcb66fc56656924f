# The Python client under interruption

## Problem

The first client had no thread: a waiting caller read the socket under a mutex ([why](node-socket.md#the-python-client)).
Python runs signal handlers and finalizers between any two steps of that code, on the same thread. So a `release()` in either
could wait for a mutex that its own thread held, and a `KeyboardInterrupt` could end the code between `recv` and the use of
the bytes. Four more faults had other causes: a forked child shared the connection, a paused node defeated every timeout,
`lock.mode` outlived an eviction, and two nested `with client.acquire` blocks were two transactions, so their deadlock was
never found.

Of the 20 tests in `tests/test_python_interruptions.py` and `tests/test_python_deadlocks.py`, 17 fail on that client. The
other three check that the fixes do not go too far.

## Who runs the protocol

| Option | Result |
|---|---|
| No thread. Detect reentry and defer releases; close the connection after an exception in the protocol code | Not built. An interrupt would often end every other lock of the client, and a handler could make no call that has a result. A request that expires on a paused node needs a thread anyway, to release the late grant while the application does something else. |
| No thread, and statements between which CPython checks no signal | Not built. It depends on the interpreter at every line, and a debugger or a coverage tool would break it. |
| Block signals during the protocol code | Does not work: another thread receives the signal, and the handler still runs on the main thread. |
| One thread per client owns all state (chosen) | Callers append a task, write an eventfd and wait on a queue of their own. No mutex is shared, so any call works in a handler. |

The price is two more wake-ups per call. The protocol is a set of generators without I/O, and the asyncio client runs the
same ones on its loop, with no thread. An abandoned call has an undo, and no other call starts until that has finished. Without
this rule, the `no_wait` request that follows a timeout could conflict with the client's own late grant.

The garbage collector can still run a finalizer on the client's thread. A release is then queued and not awaited. Disabling
the collector around the protocol code was rejected, since that switch is global.

## The entry of `__exit__`

CPython checks for signals at the entry of each Python function, before its first `try`. An exception there skips the
release. A random test seldom hits it; `test_exception_at_the_entry_of_a_method_leaks_no_lock` leaves a signal pending at
exactly that point.

- A C extension would end the pure-Python wheel.
- An `__exit__` descriptor that returns an object whose finalizer releases would also release when a debugger reads the attribute.
- Chosen: `protect_entry` changes the operand of the function's `RESUME` instruction to the value that follows `yield from`,
  for which no check is made. With the operand unchanged, all three cases of that test fail.

## Which locks form one transaction

[Explicit owners](lock-owners.md) have superseded this section.

Counting all locks of a client gives false victims: its threads are independent, and a cached lock is released by the thread
that reads notices. Counting them in a single-threaded process is wrong too, since a signal handler may release one. A `with`
block is the one statement that a lock outlasts the wait. So when a request is queued, the client sends `LOCK.GROUP` with the
open blocks of the waiting thread or task, and the node attaches them to a transaction that ends with the request. An
uncontended request pays nothing, and no interruption can leave the attachment behind.

## The lease

A paused node can push nothing, so the client must know a time. `LEASE` returns the remaining lease, which the client adds to
the time at which it sent the command. Reading `mode` before that time costs one `poll` of the socket, which catches a
termination or a crash. Pushing each renewal instead would wake 5,000 idle clients 20 times a second.

## Direct exchanges

A lock and its release woke the client's thread 4.6 times. Now the caller makes the round trip of `acquire`, `release` and `end` itself,
if no other call is running, and that thread wakes 0.05 times.

The caller never runs the protocol. It logs each system call, and compares the input with the one expected reply. Taking a permit, calling
and logging are a single call of C code, so no signal handler runs between them. After any other input, another call, an exception or 10 ms,
the client's thread revokes the permits and runs the call's usual steps on the log. It applies completed exchanges when it next wakes.

Not built: replacing the signal handlers around the protocol code, which would reset `SA_RESTART`; and letting the caller only send, which
saves one wake-up of two.

| Lock and release on 8 nodes, quiet host, median µs (range) | This version | abe284a in that sitting |
|---|---|---|
| Before, an earlier measurement | 711 | 292 |
| Before, at 5734866, six runs | 812 (757–830) | not run |
| 5c60fc7, six runs | 629 (476–674) | 320 (296–358) |

The load is that of `scripts/benchmark interfaces/python`. The rows are of different sittings. On a busy host, whose CPUs never halt,
the two clients were equal when interleaved: 291 µs each, with 161 µs of CPU against 143 before. A client has two more descriptors.

`begin_transaction` is direct too. The caller must know that the previous transaction has ended, and the protocol may not have applied its begin yet. So each
slot of the chain carries the latest transaction. One field for that, which callers write, was rejected: a caller that a signal handler has suspended would overwrite a later value.

**Wrong guess: that the node would then keep spinning between two commands, and so close the gap.** On the busy host, the server's and the
engine's threads each still slept about once per command. That was not counted on the quiet one.

## The floor

A client of three lines, which sends `LOCK` and `UNLOCK` on a blocking socket and parses nothing, bounds every Python client. These are medians of 3,000 calls, in two runs each, with 8 nodes on 3 CPUs of a busy host.

| µs | Time | The client's CPU |
|---|--:|--:|
| Lock and release: that client | 129, 154 | 19, 23 |
| redis-py on Valkey | 115, 119 | 63, 64 |
| This client, before | 306, 329 | 168, 179 |
| With encoded keywords, and no completion object for a direct exchange | 267, 418 | 143, 204 |
| A transaction of four locks: redis-py | 311, 352 | 165, 185 |
| This client, before | 1,247; 1,641 | 544, 747 |
| With those changes and the direct begin | 768, 859 | 406, 440 |

The gain for a single lock is within the noise. Seven of eight locks have a remote master, and a release waits for its acknowledgement, so the node's two round trips alone take as long as both of
redis-py's calls. **No change to the client can reach redis-py.** That needs a release right with each grant, which costs every contended request a recall.
