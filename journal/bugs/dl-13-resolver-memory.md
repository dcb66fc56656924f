# DL-13: the resolver's memory grew while a member was paused

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** The resolver grew by 500 MiB in 5 to 8 s.

**Cause.** A round that waits for a paused member must later know the victims of all other rounds. The registry kept
their whole analyses for that, and the members kept their confirmations.

**Fix.** Once its cancels are acknowledged, a round leaves only its list of victims, which only overlapping rounds read.
Members keep the confirmations of running rounds only.

**Test.** `tests/regression/deadlock/resolver_memory_grows_during_pause.py`: 3 MiB in 34 s.

**Cost.** None. The lists still grow with the victims until the member answers or is evicted.
