# CLIENT-100: copied context hides deadlock

Found by a model-run tester. A Python thread that had locked in a copied context waited for its own lock, without `DeadlockError`.

Cause: Its owner was created in the copy, and lost with it.

Fix: The main thread is one owner in every context, and creating a client gives a thread its owner. For any other thread, a copy without an owner cannot be told from a call by `to_thread`, which must be an owner of its own, or unrelated tasks would get false deadlocks.

Test: `tests/regression/clients/copied_context_hides_deadlock.py`.
