# A lockspace's fair share: short turns and pauses at the dispatcher

**Goal.** While one lockspace floods requests or sits at its quota, another gets no refusal, and its
p99 at most doubles.

**Options.**

| Option | Verdict |
| --- | --- |
| An engine thread for each lockspace | Rejected: it needs a membership, a lock log and a recovery for each |
| Priority queues in the engine and on the peer connections | Rejected: it reorders messages, which every protocol assumes to be in order |
| A rate limit for each lockspace | Rejected: an operator must guess it, and it idles an engine that nobody else needs |
| Turns and pauses where requests enter: the dispatcher, and the socket's threads | Chosen |

A request that has entered is never delayed. So the queues behind the entry, on this node and on the
masters, stay as short as one turn. A lockspace that is alone has no limit.

## Measurements

All runs had two nodes and both clients on 3 CPUs, while other work kept the host's load average between 37 and 150. The bookings' p99 alone
ranged from 1.0 to 6.3 ms, so no run settles a factor of 2. No booking was refused in any run. [The last series](measurements-features.md#lockspaces) is recorded apart.

- **A large transaction ended in slices of 1,024 locks,** which no turn bounded. Beside another lockspace they now have 64. The noise hid the effect.
- **A hand-over to the engine's thread blocks the socket's thread.** With hand-overs in short turns, a flood raised the bookings' median 0.9 to 2.4 times.
  Without them, it was 0.8 to 1.4 times.
- **Open:** an attached client that repeats refused requests 2 to 3 million times a second raised the p99 2.6 to 7.2 times in the quietest series.
  Its library refuses them without the node, so the client spins. One further series, with a patched benchmark, pinned that client to one CPU and
  all else to the other two. The p99 then rose 1.1 to 1.2 times at the quota, 0.9 to 1.3 in a flood, 1.3 to 1.6 with large transactions, and 4.5 to 6.8
  in a flood of the same lockspace. So the likely cause is the shared CPU. A quiet host must confirm that.
