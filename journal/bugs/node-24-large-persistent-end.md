# NODE-24: the end of a large prepared transaction gets its node evicted

**Found by** an independent model's test of the core.

**Symptom.** At 1 Gbit/s, the end of 2 million persistent locks with a long label exceeded a link's 256 MiB of unacknowledged bytes.

**Cause.** The end ran in slices, but without flow control, and each lock causes a message to every member.

**Fix.** At most 32 slices of persistent locks are in flight, and a barrier follows each. The first slice of each transaction does not wait.

**Test.** `EndOfPersistentLocksAwaitsEveryMember` counts the messages in flight. CI does not run `tests/regression/node/large_persistent_end_evicts_node.py`.
In one run each on a contended host, that showed no eviction with or without the fix, and the end got `TRYAGAIN`.

**Cost.** After 32,768 persistent locks, a node's large ends wait for a silent member's answer or eviction.

**Review.** A model's test showed that plain transactions waited too. Now an end waits only if its next lock is persistent
(`plain_end_waits_for_paused_member.py`).
