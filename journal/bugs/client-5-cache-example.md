# CLIENT-5: The manual's cache example released a transaction's locks

Found by an independent model's test of the socket and the Python clients. With both examples of python.md on one client, 11
to 21 of 2,000 seats were sold twice.

**Cause.** `drop_cached_locks` released every lock that got a notice, and a transaction's locks get them too.

**Fix.** The example releases only names of the cache, and the page says that `write_disk` checks no lock. Testing whether
the lock is in the dictionary was rejected: a notice can precede the insertion, and would be lost. Withholding a
transaction's notices would break programs that rely on them.

**Tests.** `clients/manual_examples_sell_seat_twice.py`, which runs the page's own code. Scripts are in `tests/regression`.

**Cost.** Programs that copied the example must be changed; the changelog says so.
