# LOCK-14: `acquire_all` behind a healthy holder was refused in a long recovery

Found by a model-run test of 0.5.0. In a lasting failure, each request that no master has queued fails after 0.5 s. That included the later requests of an `acquire_all`, which had not been sent.
Those now fail only with their predecessor, and a resumed one counts from its dispatch. The bound of 8.5 s still counts from the call.

Test: `locks/long_recovery_refuses_acquire_all.py`.
