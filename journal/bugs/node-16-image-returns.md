# NODE-16: nodes stayed stopped when the right image was back

**Found by.** The [audit](../audit.md).

**Symptom.** After a rollback of the image and its state file, every node exited. Only systemd restarted them.

**Cause.** The server took a refused image for a permanent failure of the node, although it is a state of the disk service.

**Fix.** A node that has been a member ends its sessions as after a fence, and tries to rejoin every second. Each attempt presents its state file,
so it is refused until the image is back or accepted. A first join still exits with 1.

**Rejected.** Keeping the incarnation and its locks through the refusal, as through an outage. A replacement while the image is served can lose
writes that were not flushed, so their holders must learn of a failure. An embedded node therefore still ends as `failed`.

**Test.** `tests/regression/node/no_resume_after_image_returns.py`. Six tests and two scripts waited for the exit. The tests now require
repeated refusals, no lease and a refused read (`verify_refused_rejoins`).

**Cost.** A supervisor no longer sees an exit. `interlock status` shows the node as down, and its log has the refusal.
