# REC-4: a cancelled adoption destroyed the orphan

**Found by** an independent model's test of recovery.

**Symptom.** An adoption was reported as `cancelled`, and another node then got EX.

**Cause.** The engine had granted the adoption, so a release or a transaction's end released the lock, although the
application had not received it.

**Fix.** An adoption is unconfirmed until the client hands its grant over. Any end of the lock before that leaves an
orphan, and the outcome is `cancelled`.

**Test.** The four cases of REC-4 in `tests/regression`, such as
`tests/regression/recovery/ended_transaction_loses_orphan.py`.

**Cost.** One more operation per adoption. If one thread ends the lock while another receives its grant, the orphan can
remain.
