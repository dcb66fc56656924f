# CLIENT-16: A refused conversion lowered lock.mode

Found by an independent model's test of the socket and the Python clients. `convert(PR, persistent=True)` of a plain EX lock
raised, and `mode` read PR.

**Cause.** The mode was overwritten at the call.

**Fix.** A conversion only limits the reported mode until its outcome. See [the invariant](client-2-cancelled-hold.md).

**Tests.** `clients/refused_conversion_lowers_mode.py`. Scripts are in `tests/regression`.

**Cost.** None.
