# REC-12: a recovery waits for a node whose handler is down

**Found by:** an independent model's test of the documented limits.

**Symptom:** No recovery ran for 25 s, although another node had a handler process.

**Cause:** The choice of the recoverer used only the configuration.

**Fix:** Each heartbeat slot says whether the node's handler runs, and such members are preferred. A claimant releases
its claim once no process of it can write for that recovery and another member's handler runs.

**Test:** `tests/regression/recovery/recovery_waits_for_absent_handler.py`,
`RecoveryPassesToAnotherNodeOnlyAfterItsProcessHasEnded`.

**Cost:** One byte in the heartbeat slot.
