# OPS-212: a second restore left a pending fence without an address

A model-run tester found this before the release. After two restores, no member ran the agent of a node that had been stopped during the first, and nothing was granted.

**Cause.** The `fenced` entry that the first restore added had `address_hash` 0, and the second one only made it pending.

**Fix.** That entry gets the configured host. So does any `fenced` entry that becomes pending, since it then stands for an unrecorded incarnation.

**Tests.** `pytest --bug OPS-212`.
