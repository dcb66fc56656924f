# API-42: an evicted node answered VALUE.GET with an overwritten value

Class 2. `test_fenced_connections_stay_fenced_and_the_node_rejoins` failed once under ThreadSanitizer.

**Cause.** The socket server checked the lease once per iteration of its loop. After a pause inside an iteration, it read commands that
were sent after the eviction, and answered them under the earlier check. The 500 ms wait for the fence could also count from a time
before the pause.

**Fix.** Invariant: a lock command runs under a lease check that follows its input. If the lease has lapsed since the iteration began, the
command waits for the next one. The wait for the fence counts from a new clock reading.

**Test.** `tests/regression/api/value_get_after_pause.py`. **Cost.** One clock reading per socket command.

**Wrong guess.** `VALUE.GET` seemed to lack the wait of the other commands. It has it through the command table.
