# REC-100: a recovery was dropped when the only member with a handler departed

Found by a model-run test of 0.5.0. The retained EX of a node without a handler was granted after a half-done replay.

Whether a departure needs a handler was computed from each view anew. Now each departure of a member marks, in the record, every unrepaired departure if any member
has a handler. Only a departure can remove the last handler, so the need never ends.

The record's format is unchanged, and 0.5.0 respects the mark. Cost: after `has_recovery_handler` has been turned off on every node, a recovery that was pending waits for a node that has it.

Tests: `recovery/recoverer_failure_frees_retained_locks.py`.
