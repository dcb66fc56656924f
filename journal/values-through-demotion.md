# Value blocks through a wrong demotion

[One rule for value blocks](value-rule.md) has replaced this design.

## Problem

The simulator accepted an invalid value after any failure or demotion, for the rest of the run. So it could not see what a wrong
demotion lost. The check now accepts a lost value only after a departure or overlapping changes. After a demotion by itself, it accepts
one only for a request made before the cluster is stable again, or for a name that had no lock then.

| Loss | Fix |
|---|---|
| Empty values were not sent. | All are sent. |
| A release with a new value sat in the paused master's socket. | The demoted master forwards it. |
| A writer released between the new view and its restore. | The released lock is restored, and then writes. |
| The master had granted EX, but the grant never arrived. | Its copy counts once every member has reported without a write. |
| A delegation kept its invalid copy after the value had returned. | The return recalls it. |
| The successor wrote the value, and the resource became idle before an NL lock was restored. | The successor keeps its own copy. |

Reading the code found the first five. The stricter check found the last, in about 1 seed of 15,000.

I expected 250,000 more messages to slow the takeover. With `--fault pause:3@0.5` the stall was 759 s with them and 810 s without, in
single runs at commit 7434cf0, but that node never answers. A starved node does, and reports later: the stall was
5,032 (6,407) s with them at c1b2546, and 2,139 (4,239) s without at 0869217, in three runs each that were not interleaved.

## Rejected

- **The requester keeps a written value until it is acknowledged,** and repeats it at the successor. If only the acknowledgement was
  lost, a later writer's value would be overwritten with an older one.
- **Use a copy that had a writer at once.** If that writer crashes before its restore, a stale value would be valid.
