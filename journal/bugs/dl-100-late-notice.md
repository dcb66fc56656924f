# DL-100: one request that closes two cycles gets a second victim (open)

Found by a model-run test of 0.5.0, without a fault. A holder is in the graph only once its node has processed the blocking notice. A round between two notices of one request sees one cycle, and cancels its cheapest request.
The next round sees the other cycle, and may cancel the closing request, which was on the first cycle too.

Options, none of which has been built:

- **Spare the survivors of a broken cycle.** That needs no message, and passes the script. But with thousands of holders it cancels them all in place of one DDL request, and with a common request only it fails again.
- **Wait until the request is some milliseconds old.** That is a guess about the links, and fails for a paused member.
- **A barrier from each member to each master before a cancel.** That is exact while all members answer, and costs a round and a message for each pair of members for each deadlock.
- **Prefer the request that closed the cycle,** if it waits for holders in a shared mode. It lies on every cycle that it has closed, so this is safe with any partial view. It needs the time of each wait in the reports, and changes the documented rule of the fewest locks for such cycles.

The last is the only one that also holds through a pause.

Test: `deadlock/late_notice_causes_second_victim.py`, expected to fail.
