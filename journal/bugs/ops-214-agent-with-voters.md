# OPS-214: with voters, a node needed a label for its first fence agent

A model-run tester found this before the release. A node that had never moved stayed out after the `fence_*` keys were added.

**Cause.** With voters and no agent, a node writes only `node-ID.stamps`, which did not count as a state file.

**Fix.** It counts, with the check of [OPS-210](ops-210-former-host.md).

**Tests.** `pytest --bug OPS-214`.
