# The first rolling upgrade

## Problem

0.4.0 had [versions for peer messages](protocol-versions.md), but no second release to use them. An attached process needed its node's layout, the disk protocol had no range,
and no test had run two releases together. Four features of protocol 8 were written at the same time as this work, so the checks had to exist first.

## Attached processes

The library of 0.4.0 demands `layout_version == 5` in the node's page, and its attach request has no version.

| Option | Verdict |
|---|---|
| A version in the request, and one page per layout | The engine would write each lease twice, and the version would pass through the socket server and the listener. |
| **One page. `layout_version` is the oldest that the node serves, and both sides put their own version into padding** | Chosen. The request does not change, and zero means layout 5. |
| A new library also serves an old node | Each new operation would need a second refusal, in the client. A process therefore gets `unsupported` at its attach, and is upgraded after its node. |

## Operator queries

A node ignores trailing fields. So a node of 0.4.0 would run a `purge` and ignore a filter that a later release has added. It accepts header versions up to 8.
Asking for the active version first fails for the commands that read no record. Instead, the header has the query's first version plus one: 8 if 0.4.0 understands all of it, and
otherwise 9, which 0.4.0 refuses and 0.5.0 accepts. No node had to change.

## The voters and the disk service

They know no active version, and a connection outlasts it. So their messages only gain optional fields or operations, and `finalize` waits for their release.
The disk's export description cannot carry its release, because 0.4.0 compares all of it. A read at a new offset does, and `EINVAL` means 0.4.0.
The file of their released bytes was generated from the headers of d512dc2c.

## A safe stop

| Option | Verdict |
|---|---|
| `drain`, and a refusal of transactions | A drain outlasts the restart, so each upgrade would need an `undrain`. |
| A leave that the operator starts, with a long grace period | It cannot be undone at the timeout. An application that embeds the node sees `fenced`, and rejoins at once. |
| **The record makes the node retiring, and a query makes it refuse transactions** | Chosen. Both end with the incarnation. The check of the redundancy and the retirement are one swap, so two commands cannot both pass. |

Locks outside transactions are refused only after the last transaction, which may need a cached page. A node whose recovery handler has work refuses nothing, since the other members
have chosen it and would wait for as long as it is quiesced.

The first version failed on a node of 0.4.0. Every upgrade to this release starts with such nodes, so the guide's procedure would have failed each time. It now checks the redundancy, begins the handover and says so.

## What the checks found

`scripts/check-upgrade` takes 50 s on three cores. Its first run found that `interlock prepared` failed between the releases: range locks had added a field to the elements of a report's list, which have no size.
`wire_format_test` had missed that, because the field was no `AddedField`.

Each of these edits was compiled with `wire_format_test`, and run with `INTERLOCK_UPDATE_TRANSCRIPTS=1`, so that regenerating could not hide it. `test_session_layout.py` makes such edits itself.

| Edit | Result |
|---|---|
| A plain field in `AcquireMessage`, or in `AbortReport` | `EncodesEachSupportedVersionAsRecorded` fails |
| `AddedField<7>` in `WitnessResetMessage` | The same |
| A plain field in `VoterHello`, or in the disk's `FlushReply` | `ServiceProtocolsOnlyAppendToThoseOfPreviousRelease` fails |
| `AddedField<8>` in `ReleasedMessage`, as a control | Passes |

No test of the format sees a new enumerator or meaning that is used too early. Only a run against the old programs can.

## From 0.3.2

Three nodes of 10b1764b ran one SQLite writer each, on one database in each locking mode. A backup was taken under load, and one after it. The cluster then followed the changelog's full stop to d512dc2c, which took 0.24 s.
Each check ran `integrity_check`, and compared every row with the confirmed inserts. This is one run.

| State | Rows | Confirmed |
|---|--:|--:|
| The converted image | 2,883 | 2,883 |
| After more load on 0.4.0 | 5,155 | 5,155 |
| Rolled to 0.5.0, with the extension of each release | 8,831 | 8,831 |
| Rolled back to 0.4.0 | 10,680 | 10,680 |
| The later backup of 0.3.2, restored by 0.4.0 and by 0.5.0 | 2,883 | 2,883 |
| The backup under load, likewise | 1,490 | 1,485 before it began |

## At peak load

The benchmark's workers share memory with their coordinator, so two releases cannot each embed nodes in one run. The benchmark of 0.4.0 therefore runs attached sessions, and starts
its nodes and voters through a script that selects the release.

**The target at peak load is not shown.** Three runs at 300,000 requests/s on 32 idle cores were each stopped by a limit of 220 s, before they had printed anything. The load lasts 105 s.
[A later run](measurements-0.5.0.md#the-upgrade-at-peak-load) ended after 254 s, most of them in the check of its history, and missed the target.

One run at 5,000 requests/s, with 8 nodes and 3 voters on three cores of a busy host, restarted every process with 0.5.0 and again with 0.4.0. It committed 111,001 transactions and aborted none.
It had no violation, eviction or demotion, and kept all 400 prepared transactions. Its longest request took 134 ms, which is over the target of 50 ms, but says little on such a host.
A run of `deadlocks` with 1,500 session processes on those cores lost its connection during the check of the prepared transactions. The benchmark had probably ended; its logs were not kept.
With 800 processes it ran to its end: 398,896 commits, no violation, and no abort but 20,333 deadlock victims. Of its 21,000 intended cycles, 669 had no victim and one had several, and one
ticketing transaction was a victim. Late sessions may explain that, but no control without an upgrade was run.

## The causes of the miss

These runs had 32 cores, 8 nodes, 3 voters, and the benchmark of 0.4.0 at 300,000 requests/s. *New* is cdd4003b with a temporary patch that logs each engine step of over 4 ms.
The short runs last 20 to 22 s, commit 1.0 to 1.1 million transactions, restart the voters and nodes 1 to 4, and check 5% of the names. Each figure is one run. No run had a violation or a refusal.

| Releases | Session processes | Steal, s | Deadlock victims | Longest request, ms | p99 lock time, ms |
|---|--:|--:|--:|--:|--:|
| 0.4.0, no restart | 4,000 | 36, 6 | 47, 16 | 17, 18 | 6.0, 1.1 |
| New, no restart | 4,000 | 23, 4 | 52, 8 | 17, 13 | 6.6, 1.1 |
| 0.4.0 to 0.4.0 | 4,000 | 21 | 337 | 226 | 78 |
| New to new | 4,000 | 33, 0.5 | 219, 93 | 111, 119 | 42, 27 |
| New to new, 100,000 seats | 4,000 | 11 | 730 | 191 | 42 |
| 0.4.0 to new | 4,000 | 22 | 2,273 | 1,374 | 522 |
| New to new | 800 | 35 | 79 | 36 | 12 |
| 0.4.0 to new | 800 | 32 | 64 | 28 | 10 |
| The whole check, 105 s | 4,000 | 1 | 292 of 5.2 million | 112 | |

The run with 1,374 ms had a demotion, and a conflict-free wait of 432 ms at 0.2 s, when every process still ran 0.4.0 and none had restarted. That was not traced.

- **Every abort is a deadlock victim.** Two bookings of one seat convert from PR to EX, so `ticketing` has victims without any restart, and cannot meet the check's expectation of none.
  But the nodes' restarts raise them from 12 to 68 per million, presumably since each stall lets more bookings overlap. The expectation was left as it is.
- **The longest waits follow the load generator's processes.** At each leave it kills 500 at once, before the node is told to leave, and at each restart it forks as many. The host had 0 to 3% idle time at the leaves,
  and the engines' longest steps lasted up to 19 ms, with at most 12 ms of CPU time. A twentieth of the seats did not shorten the waits, and a fifth of the processes did.
  So the handover is not their main cause, but the target is not shown with 4,000 processes on one host. Separate hosts were not tried.
- **One defect was the node's.** While 500 processes attached, the engine's thread slept several times for 20 to 33 ms in `memfd_create`. `perf` showed `expand_files` and `synchronize_rcu`:
  Linux doubles the descriptor table on demand, and waits for a grace period if the process has threads. A node now grows the table before it joins. On three CPUs, the log had no such step afterwards.
  0.4.0 still has this, so a rollback does. The longest conflict-free wait after each of four restarts was 58 to 70 ms with 0.4.0, and 26 to 55 ms in the new release's run with 33 s of steal. No run on 32 cores isolates this change.
