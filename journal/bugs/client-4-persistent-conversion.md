# CLIENT-4: A persistent conversion succeeded without the node

Found by an independent model's test of the socket and the Python clients. `convert(EX, persistent=True, timeout=1)` returned
on a paused node, and no orphan survived.

**Cause.** The same mode counted as a down-conversion, whatever the options.

**Fix.** Only a conversion to a strictly lower mode without `persistent` can succeed locally.

**Tests.** `clients/persistent_conversion_false_success.py`. Scripts are in `tests/regression`.

**Cost.** A conversion to the same mode now times out on a silent node.
