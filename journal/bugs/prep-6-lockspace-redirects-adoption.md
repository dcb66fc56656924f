# PREP-6: lockspace redirects adoption

A model-run tester found it. Another lockspace's handler made an adoption end the wrong persistent lock.

**Cause.** A node had one last listing and one list of running recoveries.

**Fix.** The adopter keeps both for each lockspace.

**Cost.** None.

**Tests.** `prepared_model_test`, `tests/regression/prepared/other_lockspace_redirects_adoption.py`.
