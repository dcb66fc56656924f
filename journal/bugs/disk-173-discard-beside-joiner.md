# DISK-173: `--discard-lock-log` erased the log under a node that had just started

Found by a model-run tester of the operator's tools, in the fix of [DISK-117](disk-117-damaged-log-cannot-be-discarded.md). The command reported a refusal, and later prepares were lost at the node's next restart.

**Cause.** Nothing kept a node from joining between the command's check and its write.

**Fix.** The swap that evicts the stopped members also keeps the configured nodes out, and a second one admits them after the write. A node that has joined all the same is evicted, and the command says what was lost.
Writing as a departed incarnation was rejected, since a SAN has no fence for a command.

**Cost.** If the command is killed, or its write fails, the nodes stay out until `interlock admit`. Run only one such command at a time: the first to finish admits the nodes.

**Test.** `disk/discard_log_overwrites_running_keeper.py`.
