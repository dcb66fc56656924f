# DISK-136: `reset-voters` loses the settings that were changed while no node ran (open)

A model-run tester named it as a lead after the fix of DISK-100. Only nodes copy the lockspace settings to the storage, so a change with all nodes stopped exists only on the voters. If these are lost too, the reset silently takes the older settings.

Left to try: let `lockspace` write the storage's slot when no member runs, as `reset-voters` does.

Test: `disk/reset_voters_drops_lockspaces.py --stopped --late-change`, expected to fail.
