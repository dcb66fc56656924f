# Range locks

## Problem

A booking of one seat between two stations took one lock for each leg, 4.3 on average. An index scan could not lock a gap at all.

## The design

**A range is a field beside the name, and a plain lock is the whole range.** The grant rule is the same, among the locks that overlap. That leaves one special case in each role:

| Role | Its special case |
|---|---|
| Master | A resource with a range lock answers the rule's questions from interval trees. They hang on the record that only a contended resource has, so an uncontended plain lock never meets them. |
| Requester | A range takes no grant without a message. |
| Witness | A bound applies only to overlapping requests. |
| Wait-for graph | Each biclique of overlapping locks has the lists of a plain resource. |

The [manual](../docs/internals/range-locks.md) has the details.

## Alternatives

- **The range in the name.** Every string of 1 to 255 bytes is already a name, and the directory would have to strip the range before each hash.
- **Splitting a resource into disjoint segments,** each with a plain queue. A request would then hold some segments while it waits for others, and one wide request would cost O(n).
- **Merging a transaction's ranges,** as POSIX locks do. A lock would lose its identity, on which conversions, savepoints, notices and orphans depend.
- **A value block for each range.** Overlapping writers would have no common value. One for the resource would be written by disjoint holders at once, so a range has none.
- **Delegations of ranges.** They rarely repeat exactly, and each recall would need the tree.

## What the tests found

- The resolver could see a false cycle through a waiter and a later, overlapping conversion. The master now reports the conversions that a range waiter is behind.
- Two of the first 20,000 range seeds found a bug of 0.4.0 that needs no range: a stall withdrew the request for an orphan's guard, whose late grant had ended the holder's lock.
- With one plain resource for each distinct range, 9,000 waiters for `[i, +inf)` delayed an unrelated deadlock by 10 s. Grouping by the overlapped locks makes that case linear.
- With keys such as `customer/000000123456`, every comparison missed the 8 bytes in a tree's slot, and a request among a million cost 6 times a plain one.
  A tree now skips the prefix that its first keys share.

## DL-40: staggered ranges in the wait-for graph

Grouping by the overlapped locks left 9,000 waiters for `[i, i + 4,500)` with 9,000 groups. A two-request deadlock in another lockspace then took 4.2 s.

| Option | Result |
|---|---|
| Prune the requests that nothing waits for | Not built. One cycle through the waiters would restore the quadratic size. |
| A resolver or a time slice for each lockspace | Not built. The waiters' own lockspace would still miss the bound. |
| Cover the overlapping pairs with bicliques, from two segment trees | Chosen. The same deadlock takes 0.1 s, with 32 vertices per waiter. |

A request now has O(log n) lists of blockers instead of two, which `fork` vertices connect. It has no pairwise work, so the groups and the interval tree are gone.
A blocker of a range resource is never marked redundant, since the requests of a list differ in their ranges.

The bulk selector added an edge from each blocker of a surviving request to each of its lists, which is O(log² n). Through the transaction's vertex it is O(log n).
These are single runs at `-O1` on a busy host, in which 2 to 1,000 holders close cycles through the waiters:

| Waiters | Graph and components, ms | Selection with an edge per pair, ms | Through the transaction, ms |
|--:|--:|--:|--:|
| 9,000 | 55–88 | 200–362 | 122–269 |
| 40,000 | 282–473 | 1,356–2,559 | 698–1,412 |

## Five deadlock errors that the audit called false

An audit reported five victims whose transaction had one range request and no lock. The new graph was the first suspect, but the audit was wrong.
Its journeys used the names `seat/0` to `seat/15`, which the blocking sessions lock whole and in any order. The histories show a cycle through each victim, of 4 to 9 requests:
the journey waits for a PR holder, and another PR request waits only because it is behind the journey. With no lock, the journey is the preferred victim.

The simulator's check builds the wait-for graph, so it accepts such a victim. The audit's journeys that must never be victims now have seats of their own, and further ones share the old seats as `cyclic`.
