# Value blocks in a graceful leave

[One rule for value blocks](value-rule.md) has replaced this design.

## Problem

A rebuild trusts only the copy of a holder that excludes writers. So a rolling restart invalidated each value that only NL or CR locks kept.

| Option | Result |
|---|---|
| Trust the copy of an NL holder | Rejected. It may be stale. |
| Replicate each write | Rejected. The common path would pay for a rare event. |
| The master sends its values, and then leaves | Not enough. A writer's release may be in flight to it, and then no survivor has the value. |
| The master first returns each writer's value to the writer, and then sends the others (chosen) | One message for each resource, and two barriers. |

Both scans run in slices. If a member is silent for half of the suspicion timeout, the node leaves regardless. A copy counts only in the
next epoch. In both cases a value becomes invalid, and never stale.

Empty values need the same transfer, since an application must be able to tell "never written" from "lost".
