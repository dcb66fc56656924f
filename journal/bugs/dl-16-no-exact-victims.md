# DL-16: overlapping cycles without one victim each

**Found by** the fix of [DL-10](dl-10-extra-victims.md), of which this is the rest. It is a limit of every system.

## Proofs

Every directed graph is a wait-for graph: each transaction requests its own row in EX, and its successors hold that row in PR.

**Such victims need not exist.** If each of three requests waits for the other two, one victim leaves a cycle, and any two victims form a cycle.

**Finding them is NP-complete.** Take an instance of positive 1-in-3 SAT. Give each clause a ring of three requests, one for each occurrence of a variable. Give
each variable one more request, which forms a pair with each of its occurrences. A cycle through that request contains one of its pairs, so the cycles that contain no smaller
one are the rings and the pairs. One victim in each pair means that all occurrences of a variable are victims, or none. One in each ring then is a solution.
So no system finds them for every graph within 2 s, unless P = NP.

**They can contradict the victim costs.** Let A, B and C form a ring, and let A and B each form a pair with a request of a higher cost. If a victim must be the
cheapest of one of its cycles, the pairs need A and B. Without that rule a transaction could lose on every retry, whatever its cost.

## What holds instead

Each victim breaks a cycle that no other victim breaks. Three independent checks test that:

- `EachVictimBreaksACycleThatHasNoVictimOfAnyRound` runs the selector until no cycle is left, and compares all victims with the brute-force model. It passed 90,000 random cases.
- The simulator checked each victim only against the earlier ones. It now also rejects a victim that a simultaneous one makes redundant.
- `interlock-check` requires an order of the victims in which each has a cycle without the earlier ones. A history cannot show more, since a later victim
  may be needed for a cycle that closed after the first was chosen.

**Wrong guess: that the property holds for every random lock state.** The cancel of a conversion that gives up its mode, as from PR to CW, restores that mode and so closes new cycles.
Those can take a second request of a cycle that is already broken. The property test therefore uses conversions that keep their mode.

## What stays

`exact_selector` stays, although a review proposed to delete it with this specification. Without it, DL-10's cycles lose two requests where one each is possible.

**A wrong test.** `overlapping_cycles_lose_extra_request.py --triangle` expected one victim on each of three cycles, which the first proof rules out. It now expects two victims.
