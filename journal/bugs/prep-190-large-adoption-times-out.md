# PREP-190: the library could not adopt a large prepared transaction within one deadline

**Found by** a model-run tester of the clients. 0.5.0 has it.

**Symptom.** With `default_lock_timeout_ms = 200`, each adoption of 65,536 locks got `timeout`. On slow links and loaded CPUs, it got `retryable` after 8.5 s.

**Cause.** It was one `acquire_all`, whose deadline covers all locks.

**Fix.** It requests the first lock alone, as `TXN.ADOPT` does, and then 4,096 at a time, without the default timeout.

**Cost.** One more round trip and write of the log, and another for each further 4,096 locks.

**Test.** `tests/regression/prepared/large_adoption_exceeds_deadline.py`. `maximum_adoption_exceeds_deadline.py` has 65,536 locks, the socket and the slow links, and does not run in CI.
