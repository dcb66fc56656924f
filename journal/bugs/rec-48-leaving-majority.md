# REC-48: a leaving majority evicts the last member behind a firewall

Class 1. **Found by** an independent model's test of the fix of [REC-44](rec-44-leaving-member-evicts-last-peer.md).

**Symptom.** Two of three nodes got `SIGTERM` while a firewall reset the connections of the third. They evicted it and left, and all persistent locks ended.

**Cause.** A member that refuses a majority counts as crashed even if it renews, since it would lose the partition. That no longer holds if the majority is leaving.

**Fix.** Both rules use `would_lose_state`.

**Test.** `LeavingMajorityKeepsRefusingPeer`.
