# DISK-29: 64 runs erased the record of a move

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After 70 failed starts on a clone at another address, a node did not wait there, and two nodes held EX.

**Cause.** The run of the move was ignored once the history had dropped it.

**Fix.** It now stays, however old it is. Version 0.3.0 stored a hash in that field, so a value above the run ID is dropped.

**Test.** `tests/regression/disk/failed_starts_erase_relocation.py`. It passes on 0.4.0, which has this fix. With the bug planted again in `append_run`, it fails and its control passes.
Since a starting node now awaits every node anyway, it then fails on the missing "copied or moved" in the node's log, and no longer on two grants.

**Cost.** One image of 0.3.0 in ten has a lower hash, and counts as moved long ago. A node without a state file then also waits for unused local nodes.

**Failed attempt.** The first fix let the oldest listed run stand for the move. After 70 failed starts, members took a completed move for a new one, and
waited for a crashed node. An independent model's review found that (`failed_starts_repeat_old_move.py`).
