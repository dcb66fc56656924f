# Scans of thousands of attached sessions

## Problem

With `interlock bench --seed 4421 --workload ticketing --names hashed --session-model processes --sessions 20000`, p99 was 1.4 and 1.8 ms, against 0.8 and 1.0 for 0.3.2.
The median was almost the same, which points to stalls.

## Cause

The engine logged each iteration over 300 µs, and a profile was cut to those intervals. Each engine had about 19 such stalls a second, of 0.8 ms on average. Over 90% of their samples were in
[the scan of the active sessions](fast-path.md#active-sessions): half for recalls, and half for the statistics that the benchmark reads every 100 ms.

0.3.2 read two prefetched records per session. Lockspaces and commit numbers had added a chain of loads that nothing prefetched: the port, the client, its channel, and a further page of its
shared memory. With 2,500 processes per node, each is a cache miss and most are TLB misses.

**Wrong guess: the send thread**, whose probe has been more frequent since 0.3.2. It never ran in this load, and p99 was 1.5 to 1.7 ms with or without it.

## Options

| Option | Verdict |
|---|---|
| Prefetch the commit number too | Not built. It doubles the page walks, which bound the scan. |
| Move the number into the session's page | Not built. It changes a released layout, and any thread of the client may issue a number. |
| The list holds the pointers and the lockspace, and a number is read only after a new fast lock | Chosen. |

A recall must collect the number of each fast lock that it finds released. A session counts a fast lock before anyone can release it. So the scan reads that count after the slots, and skips the
client if the count is *covered*. A count becomes covered when no slot is held after it was read, and the number is collected after that. Two planted bugs check this.

## Results

The mean stall over 300 µs fell from 0.8 to 0.5 ms.

| p99, ms | 0.3.2 | Before | After |
|---|---|---|---|
| One host, in separate sittings; the first two columns alternate | 0.50, 0.71 | 2.4, 1.8 | 0.82, 0.99, 0.89 |
| A slower host, alternating | 1.75, 1.56, 0.88 | | 2.29, 2.00, 1.10 |

One further run of 0.3.2 on the first host had 6.7 ms. No run had a violation.

## What remains

p99 is still 1.3 times that of 0.3.2. The second host used 92, 90 and 84 µs of CPU per request against 82, 77 and 70, and its median was 1.2 to 1.4 times as high. That cause was not found. The engines spin in both releases, so
the sessions are the suspect: each wakes with cold caches, and pays for every further page of code and data.

A scan still takes about 160 ns per active session, in one step: a page walk in a VM. Processes share no writable memory, so none can tell the engine cheaply that it has a fast lock. A recall in slices
would have to keep the delegation open meanwhile, and was not built.

The run of 9413a732 that aborted over 1% of its transactions did not recur.
