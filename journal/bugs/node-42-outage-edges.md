# NODE-42: a joiner added up the start and the end of a disk outage

Class 1. **Found by** an independent model's review of the attempt at [NODE-39](node-39-stalls-block-cold-start.md).

**Symptom.** The members' disk paths and links failed 6 s before a joiner's path, and returned 6 s after it. The joiner evicted them, and a
persistent EX ended, in 2 of 2 runs.

**Cause.** The time without a renewal survived the joiner's own lapse, although the members have 7 s from the return of its path.

**Fix.** That attempt is reverted.

**Test.** `JoinerRestartsOutageTimeoutAfterItsOwnLapse`.

**Cost.** NODE-39 stayed open until [a later fix](node-39-stalls-block-cold-start.md).
