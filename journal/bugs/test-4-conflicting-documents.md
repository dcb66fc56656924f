# TEST-4: the headers and the manual contradicted each other

Class 3. **Found by** a model that listed the product's promises, as 14 conflicts.

**Cause.** Header comments and summaries were not rewritten when the behaviour changed.

**Fix.** Each text now states the behaviour that the tests check:

- The victim cost decides first. Only a fenced node's CW, PW, EX and persistent locks wait for a recovery, and only conflicting requests wait for them.
- A dead process's persistent locks become orphans. `cancel` returns false for a grant that waits for the lease. `not_member` covers a leave, and has no counter.
- The README and the guarantees word the order promise alike, and the guarantees link the known issues, which have the measured breaches of 2 s and 10 s.
- The guarantees name the two delays of a timeout's return. `waits` samples only 16 resources. The C API does not claim to mirror C++.
- A write that ends as `fenced` is final from the fence on. An acknowledged down-conversion that is not visible yet is `unacknowledged` (API-21).

**Test.** `test_documents_state_hazards_and_victim_rule` failed before, and covers only the statements that affect safety or victims.

**Cost.** None.
