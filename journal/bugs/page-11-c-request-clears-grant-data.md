# PAGE-11: the C API cleared `grant_data` at the call

**Found by** a model-run tester.

**Symptom.** After a conversion that failed, the struct had lost the state, version and value of the earlier grant.

**Cause.** `convert_grant_data` constructed a new `GrantData` in place.

**Fix.** It keeps the output fields.

**Test.** `tests/regression/pages/c_request_clears_grant_data.py`.

**Cost.** None.
