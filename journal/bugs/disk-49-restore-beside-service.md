# DISK-49: `restore` succeeded beside a running service

**Found by.** An independent model's test of the operator's tools.

**Symptom.** On another host, or after a rename of the served image, `restore` said that every incarnation was fenced. The members kept running, and
after the rename a later durable write was lost at the service's next start.

**Cause.** Only the lock of the file at `disk.image_file` showed a running service.

**Fix.** Before they change anything, `restore` and `accept-image` fail if `disk.address` accepts a connection and does not close it without a byte,
as a proxy without its service does. A check under the file's lock came too late: `--format` had already created an empty image.

**Test.** `tests/regression/disk/restore_beside_running_service.py`.

**Cost.** 3 s if the address is unreachable. Its service is then taken for stopped, as in DISK-31.

**Mistake.** The first fix needed an answer, so it missed a paused service. An independent model's review found that (`--paused`).
