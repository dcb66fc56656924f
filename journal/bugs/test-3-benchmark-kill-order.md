# TEST-3: the benchmark reported two holders after a kill

Class 2, a fault of the benchmark. **Found by** one run of its `socket` model under ThreadSanitizer.

**Cause.** The `kill` fault ended a worker, and the kernel then ended its node and its session processes in any order. A node that outlived
them released their locks, as it must. The history has no record of that release, and ends their locks only with the node.

**Confirmation.** A patched build that lets the node live 20 ms longer gives that `exclusion` report at once, in the `socket` and `processes` models,
on the trace of the test below. The original run's history is lost, so it cannot be compared. A first patch also kept the sessions alive, and showed nothing.

**Fix.** f8e5237 kills the node first.

**Test.** `test_killed_node_releases_no_lock_of_its_session_processes`.

**Cost.** None.
