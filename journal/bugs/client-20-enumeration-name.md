# CLIENT-20: A (str, Enum) name locked another resource

Found by an independent model's test of the socket and the Python clients. Two clients held EX on names that compare equal.

**Cause.** Arguments were encoded by `str()`, which a subclass overrides.

**Fix.** They are encoded by `str.encode` and `%d`.

**Tests.** `test_enumeration_member_names_its_value`. Scripts are in `tests/regression`.

**Cost.** Such a program now locks the member's value, so all its processes must be upgraded together.
