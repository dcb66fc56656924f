# OPS-26: a command failed if a flood displaced its connection to the disk

**Found by.** A check of the test that the fix of [NODE-30](node-30-blocking-handshake.md) had changed.

**Symptom.** `interlock events` failed when its first connection was closed before the service had read the proof of the key, as after a lost packet in a flood.

**Cause.** That fix removed the second attempt together with libnbd's TLS, and the test stopped closing the first connection.

**Fix.** A connection that ends during its handshake is again repeated once.

**Test.** `test_client_proves_its_key_first_and_outlasts_a_flood[disk]`, which is as it was before that fix.
