# The wait history

## Problem

A 37 s blockage, an abort, five deadlocks and a 12 s disk outage left no trace. The difficulty is the blocker. A waiter's node knows
only its own sessions, and a master knows no transaction.

## Finding the blocker

Only the last option was built.

| Option | Verdict |
|---|---|
| Send labels to the master | Every request would pay for a rare event. |
| Each node records its waiters and its notified holders, and the command joins them by time | It needs synchronized clocks. A notice outlives its waiter. A log line could not name the blocker, and the blocker's host is the one most likely to be gone. |
| Record the deadlock resolver's graph | It omits leaf waits and holders that do not wait, which is exactly the convoy behind DDL. |
| The waiter's node asks the members over the operator protocol | No change to the lock protocol, and each line is complete. It costs one TLS handshake per member and sample, but only while a wait is 50 ms old. |

Queues are FIFO, so one blocker per resource suffices: the oldest holder that conflicts with the first request. The answer scans
the index of notified locks that deadlock detection already keeps, and not all locks.

## Bounds

With at most 32 waiters, sampling them is one task on the engine's thread. Beyond that, a sliced scan copies about 1,000. With
40,000 waiters on one node, it estimated 40,031.

A size limit alone does not keep last night. An overloaded `hot-table` run wrote 185 kB on one node in about 20 s, a rate that would
fill 128 MiB in 4 hours. So a token bucket limits the bytes to 1,000 a second after a burst of 16 MiB, and the oldest waits go first.
A line with one label takes about 630 bytes, so a long overload leaves one or two resources per sample.

The lines are JSON, so that a torn line loses only itself and other tools can read them. The time is the first key. Over 189,000
lines, a query that selected none took 0.4 s, and one that selected all 3.5 s (`-O1`, busy machine). spdlog's rotating sink was not
used, because it writes through the C library's streams, which the library avoids in its host process.

## Cost

Commit 213b086, with a temporary switch that does not start the recorder. Nine interleaved pairs of
`interlock bench --workload ticketing --duration 3` gave these p99 lock times, in µs:

- On: 436, 461, 483, 494, **520**, 553, 618, 1,556, 2,114.
- Off: 465, 477, 520, 520, **522**, 565, 602, 700, 1,180.

The medians are equal, but the host was disturbed, and a spread this wide cannot exclude a cost of 5%.

The same on a quiet host at commit e562011, against a build without the line `wait_recorder.emplace` of `src/api/runtime/runtime.cpp`:

- On: 330, 340, 389, 395, **401**, 416, 434, 449, 532.
- Off: 346, 348, 367, 373, **381**, 387, 395, 408, 477.

The medians differ by 5.4%, and the recorder's run was the slower in six pairs of nine. Nine pairs cannot resolve 5%.
