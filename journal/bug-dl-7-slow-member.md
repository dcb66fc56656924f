# DL-7: slow or paused members delay a deadlock (partly fixed)

**Found by** an independent model's test. Cycles lasted up to 3.8 s on slow links, and ended with `retryable` while a majority
with the resolver was paused.

**Causes.** Only a majority could replace the resolver. And a member counted as slow only after its first late answer, so the
first round took an extra round trip.

**Fix.** A resolver that was prompt and then stays silent for 1.5 s is replaced without votes; `ConfirmationLog` keeps victims
exact for any sequence of terms. A single member that has not answered for 200 ms counts as slow at once, and a second round
starts.

**Tests.** `deadlock/conversion_deadlock_waits_for_resolver.py`, `MeetsTheBoundWhileMajorityWithResolverIsSilent`,
`MeetsTheBoundInItsFirstSlowRound`.

**Cost.** One more round when a member stalls. A member that returns from a partition may take the role of resolver.

**Result.** The three cases of `known/slow_node_deadlock.py` with one slow member fell from 2.2 s to between 1.55 and 1.7 s.
The paused majority, whose script now has the ID DL-15, fell from 8.7 to 1.6 s.

**Still open.** Its case with two slow members takes three round trips, or 2.4 s: the reports, the confirmations and the cancel.
Only the last member to report can confirm at once, because all reports must precede all confirmations.
