# OPS-212: a second restore left a pending fence without an address

A model-run tester found this before the release. After two restores, no member ran the agent of a node that had been stopped during the first, and nothing was granted.

**Cause.** The `fenced` entry that the first restore added had `address_hash` 0, and the second one only made it pending.

**Fix.** That entry gets the configured host. The first version did the same for any `fenced` entry that becomes pending. A model's review showed that the node may have rejoined on the recorded host, which nobody would then fence.
So a recorded address stays, and a node that has moved needs `confirm-fence`, as in OPS-190.

**Tests.** `pytest --bug OPS-212`.
