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
