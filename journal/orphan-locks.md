# Orphan locks

## Problem

A prepared transaction needs its locks until a coordinator decides, possibly hours later. Retained locks lasted only until the recovery
handler returned, and a closed connection released everything.

| Option | Result |
|---|---|
| Keep the departure open | Rejected. Where the failed node was also master, unrelated names stay blocked. |
| Ownerless locks at the masters | Rejected. Rebuilds, demotions and listings all assume that an owner restores each lock. |
| A survivor takes the locks that the masters report | Rejected. A lock is lost if its owner and its master fail together. |
| Every member has a registry of persistent locks, and an orphan is an ordinary lock of a node (chosen) | Rebuilds need no new case. |

So there is one mechanism. A retained lock that the handler leaves is adopted by its node before the departure finishes. A session adopts
an orphan by the same request.

## Cost

With N members, a persistent grant takes 3(N − 1) more messages: the change, and a barrier. A release takes
N − 1 more, and a barrier if it is acknowledged. Other locks pay one byte in `Acquire`.

## Order of the steps

- The owner publishes after the master's grant and before the application sees it. So a failure can leave an orphan that nobody knew of,
  and cannot lose one. At first, grants that load control had withheld skipped this step.
- Survivors may have different prefixes of a failed member's changes. The highest version counts, since their union could contain a
  released lock and its incompatible successor.
- The predecessor ends only after the adopter's grant is delivered. Each member forwards that message to the keeper, in case the adopter
  fails during its broadcast.

## An interrupted adoption

An adopter that fails before its delivery has already published its lock. The recovering member drops that entry if a serving member keeps
an equal orphan. **Wrong guess: that this prevents duplicates.** With a demoted or failed keeper the name got two EX orphans, and each made
the master refuse the adoption of the other. The random simulation also purges, so it never stalled on that. Now the master ignores an
equal orphan, and the adopter ends it. Ending the duplicate before the request was rejected: its release could reach the master too late.
