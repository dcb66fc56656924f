# NODE-16: nodes stay stopped when the right image is back (open)

**Found by.** The [audit](audit.md).

**Cause.** A node exits with status 1 when the image is refused. The systemd unit restarts it, but nothing else does.

**State.** No fix was tried. A node that retried forever would lose that exit status, which tests and supervisors rely on.

**Test.** `tests/bugs/known/no_resume_after_image_returns.py`, an expected failure.
