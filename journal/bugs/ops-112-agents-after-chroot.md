# OPS-112: an embedded node cannot run a fence agent after `chroot`

**Found by** a model-run tester of the operator's procedures.

**Symptom.** If every member has changed its root, a crashed node's locks stay until `confirm-fence`.

**Cause.** An attempt needs the agent, its options, a shell and `/proc` by path.

**Fix.** None yet. A descriptor of the old root would let the process leave the new one, which [API-37](api-37-chroot.md) rejected.
It needs a helper process that starts in `Node::open`, and owns the options and the list of processes.

**Cost.** None.

**Test.** `tests/regression/operations/chroot_disables_fence_agents.py`, which is expected to fail.
