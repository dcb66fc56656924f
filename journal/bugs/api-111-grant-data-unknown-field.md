# API-111: `interlock_grant_data` ignored unknown fields

**Found by** a model-run tester.

**Symptom.** A field of a later header kept its content.

**Cause.** Only the struct's minimum size was checked.

**Fix.** The call zeroes them, as for every output.

**Test.** `tests/regression/api/c_grant_data_ignores_unknown_field.py`.

**Cost.** None.
