# Ending one session

## Problem

With a stopped client holding CW and DDL queued, `abort` changed nothing, and `evict` ended every other session of that node.

| Option | Result |
|---|---|
| Release the transaction's locks, and keep the connection | Rejected. A client that resumes would write unguarded, or serve cached data, under locks that it has lost. |
| Signal the client's process | Rejected. It needs privileges, and one process may have thousands of connections. |
| Close the session (chosen) | Every client already handles that, and the close already waits for writes and invalidates value blocks. |

An embedded session shares its node's memory and disk connection, so nothing smaller than the node can be fenced there.

## From a lock to its session

An owner field would have enlarged each of millions of lock records. Each lock already has a notice context, which leads to its
client, and on the socket it is the connection's ID. So the engine asks its host only when it lists a lock or confirms a deadlock,
and a request pays nothing. `terminate` scans the locks, and so does not find a transaction that has none.

## Attached processes that die or write garbage

| Check | Result |
|---|---|
| 10,000 kills of two-threaded processes on three nodes, one of them embedded | 478,618 commits, 5,083 updates interrupted under EX. No violation, leak or eviction. With rows in CW the same checks fail. |
| The `ring` fuzzer, two processes for 10 minutes on a busy machine | 39,757 inputs, no finding. |

Commits pace the kills, and not time, so the test checks the same on a slow machine. The fuzzer draws most fields from
handles and ports that are valid, since the node closes a client at its first invalid one.

## The idle timeout for attached processes

A time stamp per transaction would cost every request, and a fast-path call never reaches the engine. So a separate thread
compares each process's existing call counters between passes, and scans the locks only of those that have not moved. The idle
time counts from the first pass that finds no pending request. Counting from the last call would terminate a process just
after a long wait had ended.

## A backup during the sale

`interlock demo --scenario restore` failed its first audit, with 8 confirmed bookings missing. The demo had read confirmations
from the killed servers' sockets after it had discarded those that followed the backup. With the sockets drained first, 15 of 15
runs passed. With `--skip-recovery` the audit fails, so the backup does contain a half-written booking.
