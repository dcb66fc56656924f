# NODE-50: a resource moves in single steps (open)

**Cause.** Takeover and handover work in slices of resources, and one resource is atomic. These steps each visit all its locks:

| Step | Node |
|---|---|
| `Restorer::restore_name` answers a demand | Each owner |
| `Takeover::retain_records` | The new master |
| `HandoverSender::begin_round`, then `describe_resource` and `erase_moved_resource` | The predecessor |
| `HandoverReceiver::install_resources` | The destination |

**Not built.** Slicing the first step alone leaves the demotions of the others. A sliced transfer needs a half-moved resource, which the handover's invariants exclude,
on both masters and through a change of the epoch. It would also have to extend the round's timeout of 25 ms. A leave that kept such a resource would only turn its handover into a takeover.

**Tests.** `StepSizeTest` compares the output of the largest step for 8,192 ranges on one resource, which is expected to fail, and on as many resources.
