# PREP-2: destroyed queue confirms adoption

A model-run tester found it. The destruction of a queue confirmed an adoption that was never received, so the lock's end released the orphan.

**Cause.** One operation both told the keeper to stop waiting and made the release final.

**Fix.** A discarded adoption does only the former. A release at the destruction was rejected: the manual says that it releases no lock, and a handler's lock may protect unrepaired data.

**Cost.** Any end of such a lock by its client leaves an orphan.

**Tests.** `prepared_model_test`, `tests/regression/prepared/destroyed_queue_confirms_adoption.py`.
