# OPS-120: a replaced host's fence options were used for its successor

This is the second case of [OPS-110](ops-110-wrong-host-fenced.md), found by a model-run tester. The operator changed a node's address and not its options. The agent later rebooted the old host, and the locks of the running new host moved.

**Cause.** Nothing tied an options file to a host, and a clean leave erased all that the record had about the node's address.

**Fix.** The node's history in the record keeps its host, a digest of the options that select a host, and the same for its last eight hosts.
**Invariant:** no agent runs with options that selected an earlier host of the node, unless the operator has confirmed them for the present one. One check covers the node's own unfencing, so that the error shows at the
start and not at the first failure, and each member's fence, since the files are per host. The confirmation is the comment `# host=HOST`, which agents ignore and which counts only for that address.

| Rejected option | Reason |
|---|---|
| A digest of the whole file | A rotated password or a new timeout would hide the omission, and the record would have a hash of a password. |
| A history on each host | A new host has none, and the refusal would come only at the first failure. |
| `interlock admit` as the confirmation | It also ends a keep-out, which is a usual step of a replacement. |
| The machine ID in place of the address | Cloned images share it, and containers change it. |

**Side effects.**

| Case | Behaviour |
|---|---|
| Another port on the same host | It is no move. |
| A return to an earlier host | Its options are accepted again. |
| A renumbered host, or the same `fence_scsi` key on a new one | The node waits for the comment. This is the cost. |
| A mixed cluster, and a rollback to 0.5.0 | The record has no such field before `upgrade finalize`. Each member then adds its own, with one swap. |
| No options file, or an unreadable one at a rejoin with `reboot` | No check, as before. |

A model-run tester broke the first version twice. It kept one earlier digest, so after a second move a member rebooted the first host. And a node that had ever moved needed its options file for each rejoin, and not only for the first join on a host.

**Not detected.** A move before `upgrade finalize` or together with the loss of the record, a new host under the old address, and selecting options that were edited after the old host's last join. In each, the record has nothing that tells the two hosts' options apart.

**Tests.** `operations/replaced_host_is_not_fenced.py --unchanged-options --skip-step`, the last two of `test_fence_agents.py`, `TargetOptionsTest`, four cases of `HostFenceTest`, and the other cases of `pytest --bug OPS-120`.
