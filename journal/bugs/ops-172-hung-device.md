# OPS-172: a command waits for a hung device beyond its `--timeout` (open)

A model-run tester named it as a lead. With voters and no running member, `evict` and the other commands that change the record read the stamps. They change nothing until that read returns.

**Cause.** The command opens the device, and reads its header, on its main thread.

**Not built.** A thread with a timeout does not help: the read is uninterruptible, so the process could neither be reaped nor close its output. It needs a child process that owns the storage.

**Test.** `disk/command_outlasts_timeout_on_hung_lun.py`, which is expected to fail.
