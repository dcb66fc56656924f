# DL-15: a paused majority with the resolver delays every deadlock

**Found by** an independent model's test. A cycle among running nodes ended with `retryable` after 8.7 s.

**Cause.** Only a majority could replace the resolver.

**Fix.** A resolver that was prompt and then stays silent for 1.5 s is replaced without votes. `ConfirmationLog` keeps victims
exact for any sequence of terms. The cycle now ends after 1.6 s.

**Tests.** `deadlock/conversion_deadlock_waits_for_resolver.py`, `MeetsTheBoundWhileMajorityWithResolverIsSilent`.

**Cost.** A member that returns from a partition may take the role of resolver.
