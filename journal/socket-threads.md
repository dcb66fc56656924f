# Thousands of unpipelined clients

## Problem

With 1,000 to 5,000 client processes that each send one command at a time, a node carried 19,000 to 30,000 requests a second,
of the 37,500 that it needs. Pipelined, the same thread ran 650,000. So the commands were not the cost.

A transaction of `ticketing` has four requests and one release, so the target is 47,000 commands a second, or 21 µs each. Each
reply wakes a process, which takes 10 to 16 µs of the waker's time on an idle vCPU.

## A second wake-up per command

Counting the clients' voluntary context switches showed more than one per command. A client that has sent its command sleeps in
`recv`. When the node reads the command, Linux frees the client's send buffer and wakes that socket's waiters. The client finds
no reply, and sleeps again.

The node now reads a short input with `MSG_PEEK`, and removes it after the reply, when the client is awake anyway.

| 50 processes, 2,000 requests/s, 2 nodes | Context switches of the client per command |
|---|---|
| `recv` | 1.49 |
| `MSG_PEEK`, and `recv` after the reply | 1.00 |

It costs a third system call. Leaving many commands in the socket with `SO_PEEK_OFF` would save most of those, but a client with
a small send buffer would then block for ever.

## Threads

| Option | Result |
|---|---|
| A thread, a queue and a lock table per group of connections | Not built. Lock IDs are dense across the process, so each table would be sparse. `CLIENT LIST`, `CLIENT KILL` and a fence would cross threads, and each thread would spin or need a wake-up of its own. |
| Threads with queues of replies | Not built. A partial send and a close must then be ordered between threads. |
| One protocol thread, whose rounds divide their `recv` and `send` calls among helpers (chosen) | All state stays on one thread. |

A round wakes one helper for each six calls that are still unclaimed. So it needs no controller: when one thread falls behind,
the rounds grow, and more threads take part. A light load starts no thread. `INFO` has their number as `io_threads`.

The gain of each of the two changes in requests per second has not been measured.
