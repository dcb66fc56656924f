# CLIENT-42: hold at least reported the mode of a reverted conversion

Class 1. `tests/test_python_model.py` found it, in about one run of 30.

**Effect.** A conversion from PR to CW was granted, and then reverted because its caller had been cancelled or had timed out. The next
`hold_at_least(CW)` returned without a command, and another node got PR.

**Cause.** The client answers from `exchange_mode` while the lock has the intermediate PW. It inferred that PW from the request's outcome, which a revert does not change.

**Fix.** `exchange_mode` counts only while the lock's mode is PW.

**Test.** `tests/regression/clients/undone_exchange_satisfies_hold.py`. Its cancellation scenario shows it. The model passed 200 seeds with each client.

**Cost.** None.
