# DISK-125: on `san`, a node behind a disabled port never unfenced itself

**Found by** a model-run tester of the operator's procedures.

**Symptom.** Each start exited before it ran the agent with `action=on`.

**Cause.** The node read the LUN's header first.

**Fix.** A node with `fence_action = "off"` goes on if that read fails or takes 2 s, and opens the LUN for the comparison of stamps, which follows the unfencing.

**Cost.** A wrong `disk.device_file` is reported only at `join_timeout`, unless the device is readable.

**Test.** `tests/regression/disk/san_node_cannot_unfence.py`.
