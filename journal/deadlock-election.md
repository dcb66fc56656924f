# Replacing a slow resolver

## Problem

The oldest member was the resolver until its eviction. With a 400 ms round trip to it, cycles among healthy nodes
lasted 2.8 s, and up to 6.3 s if it flapped. Each epoch also abandoned all rounds and waited for every member, which
frequent demotions would turn into starvation.

## Options

- **A hand-over** needs an answer from the slow node, so a paused or flapping resolver still delays it. Not built.
- **Every member resolves when it pleases,** with a ballot per lock. It needs no election, but under general
  overload all members would collect all waits. Not built.
- **Terms, without the former resolver's consent.** Built. The only danger is an old cancel in flight to a node that
  has not heard of the new term. Every other request on that cycle was confirmed by its own node, so that node can
  refuse a second cancel. The same rule replaces the wait for every member in a new epoch.

The election ignores demotion, except in the choice of a first resolver. A probe measures what matters here, and a
wrong demotion then costs detection nothing.

## Results

With four real nodes and the 400 ms link, the longest of 30 cycles took 0.04 s (one run, commit c166343's code). That
is below the probe timeout, so the election must have preceded the first cycle. `ResolverElectionTest` includes the
election, in simulated time: under 0.4 s for round trips of 102 to 900 ms and for flapping with periods of 300 and
900 ms, and under 1.5 s for a resolver that is just fast enough to stay.

A member that is not the resolver could also delay all cycles, by sending a long report slowly but steadily: each
chunk reset the stall timer. After 400 ms of waiting in one round, chunks no longer do.

## Bugs that the tests found

- A member counted as following a term only after its first `RoundRequest`. One that got a `WaitQuery` first never sent
  that, and its cycles stayed forever. Now any report counts.
- Three slow members kept each other probing an idle resolver: a vote request caused a probe, and its timeout a vote
  request. A probe on another member's behalf now starts no election.

## Planted bugs

Ten guards of the election, the rounds and bulk selection were broken one at a time. Seven failed a test, and two
ended the property test without a result. A voter that always agrees passed, and now has a test of its own.

## What remains

A cycle waits for a silent node if its victim shared a component with that node's request in an unfinished round.
Two members with a constantly slow link keep their resolver, because taking turns would starve the cycles that span both.
