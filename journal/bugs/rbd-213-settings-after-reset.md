# RBD-213: a restore after an earlier one could only lose the newer settings

A model-run tester found this before the release. With no running node, `restore` refused after the voters' states were deleted. Its only usable option let a removed user lock again.

**Cause.** The replaced image may be that of a restore test ([DISK-171](disk-171-settings-of-drill.md)), and the operator could not state that it is not.

**Fix.** `restore --take-replaced-settings`, on either back end. The refusal names both options.

**Tests.** `pytest --bug RBD-213`.
