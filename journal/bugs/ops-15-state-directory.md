# OPS-15: the units reset the state directory

**Found** by an independent model's test of the operator tools. A node with `User=root` took over the disk's image, and
a restart removed an embedded node's write access.

**Cause.** With `StateDirectory=`, systemd sets the owner and mode at each start.

**Fix.** The units create the directory only if it is missing. They no longer repair its ownership.

**Test.** `tests/regression/operations/units_reset_state_directory.py`, which needs systemd and is run manually.
