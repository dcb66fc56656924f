# REC-140: a transaction's second adoption reported an orphan as absent

**Found by** a model-run test, as simulator seed 2000610182 at ff357aa1. 0.5.0 has it too.

**How it showed.** Two asynchronous requests of one transaction adopt one orphan. The second got `conflict` while the first was logged but not delivered. If the first was then cancelled, the orphan remained,
although the application had been told that there was none.

**Wrong guess:** that the simulator's check was too strict. It is right, and is unchanged.

**Cause.** Since [REC-28](rec-28-concurrent-adoptions.md), an adoption did not wait for an unconfirmed one of its own transaction, because `acquire_all` confirms its grants only together. But other requests of a transaction end one by one.

**Fix.** That exemption holds only within one blocking call, or the adoption of one prepared transaction, which fail as a whole. The adopter chooses the value that the keeper compares, so the fix also holds with a keeper of 0.5.0.

**Cost.** A thread that has not polled the grant of its first adoption, and then blocks in a second one of that orphan, gets `retryable` after 8.5 s, as it would in another transaction.

**Test.** `RepeatedAdoptionTest.FindsTheOrphanOfACancelledAdoptionOfItsTransaction`.
