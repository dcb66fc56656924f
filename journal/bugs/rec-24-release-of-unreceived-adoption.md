# REC-24: releasing a failed adopter's name destroys an orphan

**Found by** a model's analysis of REC-16.

**Symptom.** A process requested an adoption and never polled its grant. Its node was killed, the handler called
`release_retained_lock` for the name, and the orphan was gone.

**Cause.** The engine ends the orphan at its own grant, so only the adopter's unconfirmed entry remained. The release ended
that like any other lock of the failed node.

**Fix.** That of [REC-16](rec-16-unannounced-adoption.md): the release fails with `conflict`, and the lock becomes an orphan again.

**Test.** `tests/regression/recovery/release_of_interrupted_adoption.py`.

**Cost.** That of REC-16.
