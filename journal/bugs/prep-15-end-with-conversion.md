# PREP-15: end with conversion

A model-run tester found it. A crash inside `TXN.END` left a part of a prepared transaction.

**Cause.** The socket released each lock with an `ASYNC` conversion by itself.

**Fix.** A held lock ends with its transaction.

**Cost.** None.

**Tests.** `tests/regression/prepared/end_with_conversion_is_not_atomic.py`.
