# REC-28: `acquire_all` calls that adopt the same orphans deadlock

**Found by** an independent model's test of the core.

**Symptom.** Two calls each got one of two orphans, and waited 8.5 s for the other. With two orphans of one name, even a single call did.

**Cause.** Since the fix of REC-21, an adoption waits for an unconfirmed one, and `acquire_all` confirms only after its last grant.
No deadlock detector sees that wait. An adoption also waited for its own transaction's orphan after the same call had taken it.

**Fix.** A call that makes no progress for 0.3 to 0.6 s returns the orphans that do not sort before the first missing one, and then
waits for that one. An adoption does not wait for an orphan that was granted to its own transaction.

**Rejected.** Confirming each grant at once would report an orphan as absent although a failure of the call returns it. Adopting one
orphan at a time takes several round trips for each, and still deadlocks on equal names.

**Test.** `tests/regression/recovery/concurrent_adoptions_deadlock.py`, also with `--equal-names`.

**Cost.** A call whose grants arrive more than 0.3 s apart can repeat its requests.

**Review.** A model's test showed that a call failed beside one slow keeper. The timeout now grows by the time of the first grant,
up to 1.4 s (`batch_adoption_beside_slow_keeper.py`).
