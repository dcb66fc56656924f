# API-30: no node opened in a German locale

**Found** by an independent model's test of applications that embed a node. `Node::open` could not parse the disk
service's identity.

The cause and the fix are those of [OPS-8](ops-8-locale.md).

**Test.** `tests/regression/api/global_locale.py`.
