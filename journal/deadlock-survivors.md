# One victim for cycles that are seen late

A round can miss a cycle that exists already: a blocking notice or a position is in flight, or a node is silent. The round that finds it may then cancel a request of a cycle that has lost one
([DL-100](bugs/dl-100-late-notice.md), [DL-107](bugs/dl-107-victim-costs-cause-second-victim.md)). The requirements ask for one victim, which outranks the rule on victim costs.

## The invariant

A request that was on a chordless cycle with a victim is a *survivor*. **A survivor is no victim of a cycle whose requests were all sent before that cancel, unless each transaction on that cycle has a survivor.**

`SurvivorTable` owns it. The selectors are unchanged: a spared transaction gets a cost above every other. The simulator checks it at each victim, with the costs 0 to 2 of its random workloads.

## Options

| Option | Verdict |
|---|---|
| The closing request outranks the costs | No. DDL on a busy table could never win, and it covers neither a silent node nor two closing requests. |
| Wait for the blocking notices when a cost overrules the closing request | Not built. It adds a round trip, and needs the rule above anyway once a member is silent. It would keep the costs in force while all answer. |
| Spare a survivor on every later cycle | No. A victim that raises its cost and repeats its request would lose again. |
| Spare the whole strongly connected component | No. It has every request of a long queue, so the costs would rarely apply during thrashing. It remains the fallback for large components with several victims. |
| Order the cancel and a request by ages, without clocks | No. A request within two link delays after the cancel would count as earlier, which includes a victim's immediate retry. |
| Order them by wall clocks, each limited to the interval between its query and its answer | Chosen. It is exact with synchronized clocks, and otherwise wrong by at most a round trip. |
| Send the survivors to their nodes, for the next resolver | No. The resolver can fail between the cancel and that message. |
| The next resolver spares each request that was confirmed under an earlier one | Chosen. A confirmation precedes each cancel. It also spares requests whose cycle lost none. |

## No resolver can always succeed

A cycle among nodes that answer must be broken within 2 s, while another node can be silent for longer without an eviction. Every directed graph is a wait-for graph, and the
resolver cannot know which transactions hold or request a lock on the silent node. So an adversary can complete the graph after the choice.

**One victim each.** The visible cycle is {a, b}, and by symmetry the victim is a. The silent node has the pairs {b, h1} and {b, h2}, and the ring {h1, h2, h3}. Cancelling b gives {a, b} two victims.
Otherwise h1 and h2 are both cancelled, and the ring has two. With full knowledge, b and h3 give each cycle one.

**No redundant victim.** The visible cycles are {a, b} and {c, d}, with the victims a and c. Each of the four resources has a further holder on the silent node. Those on the resources of b and d turn out to be parts of
each other's transactions. So b or d must be cancelled, which makes a or c redundant. With full knowledge, b and c give each cycle one.

**Without a fault,** the same graphs can be completed between the choice and the arrival of the cancel: the first by new requests, and the second by attachments. That needs only a link with a delay.
Only a stop of all requests on all nodes for each cancel would exclude it, and a silent node does not confirm a stop.

**Without a request on all cycles,** one victim each [can be impossible even with full knowledge](bugs/dl-16-no-exact-victims.md).

So these are permanent limits. The proofs do not cover cycles that only a late notice hides, while all nodes answer: that is [DL-140](bugs/dl-140-late-cycle-of-survivors.md).

## Costs

- A costlier transaction can lose to a survivor. If DDL closes many cycles, and the first that a round sees has a cheaper session, each other session on those cycles loses too.
- A reported wait has 9 more bytes, and a wait report and a cancel report 8. A pending request has 8 more.
- The resolver keeps 32 bytes for each survivor, for 10 to 20 s, and longer while a member is silent.
  Inserting 400,000 in one step took about 55 ms at -O1. So a part with over 8,192 inserts them in slices, and its cancels count as unacknowledged until every node has answered.
- A component of up to 64 requests that is not a simple ring is searched for its chordless cycles, in at most 256 steps for each request.

## The check

Its first form could not fail: it took each request of a victim's component for a possible survivor, and accepted a cycle through the earlier victim. With the sparing taken out, it now fails in 14 of
6,000 random graphs of `RandomSecondVictimTest`, and in none with it. The simulator's general seeds rarely have such a cycle: 2,000 of them pass without the sparing.

The first form also searched every earlier state of every victim, which made one dense test take 10 s instead of 0.2 s. It now does that only before it reports a violation.
