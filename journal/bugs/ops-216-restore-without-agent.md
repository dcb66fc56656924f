# OPS-216: a restore dropped the host label if its host lacked the agent

A model-run tester found this before the release. The fence of a labelled node stayed pending until `confirm-fence`.

**Cause.** The command read the options with the function that first checks the agent's program, and took its error for a missing label.

**Fix.** It reads only the options file.

**Cost and limits.** A label that is newer than the backup still needs `confirm-fence`, as a newer address does (OPS-190).

**Tests.** `pytest --bug OPS-216`.
