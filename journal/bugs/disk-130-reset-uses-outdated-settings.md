# DISK-130: `reset-voters` took outdated settings in a mixed cluster

**Found by** a model-run tester of the fixes.

**Symptom.** With all nodes stopped, a reset lifted a permission and dropped a lockspace that had been set beside nodes
of 0.5.0.

**Cause.** The first fix of DISK-100 used a stopped node's slot although later stamps had no settings.

**Fix.** The command refuses unless a running node or a slot is as new as the newest stamp. Those settings exist nowhere
else, so the way on is `--accept-lost-settings`.

**Cost.** A stopped cluster that 0.5.0 has used last needs that option for a reset.

**Test.** `test_reset_refuses_settings_that_are_older_than_a_stamp`.
