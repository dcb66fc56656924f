# DISK-105: `migrate` took a reverted image

**Found by** a model-run tester.

**Symptom.** A confirmed write and a prepared transaction were lost, and tokens fell.

**Cause.** The command checked only `disk.state`, and no node reads its state file once it uses voters.

**Fix.** It follows the rule of `backup`: the image must contain each node's position, from its answer or its local
state file.

**Cost.** Nodes on other hosts must run during the command, unless they are kept out or `--confirm-image` is given.

**Test.** `tests/regression/disk/migrate_takes_reverted_image.py`, and the other cases of `pytest --bug DISK-105`.
