# LOCK-3: the late report of a direct grant made a fenced PW holder's value valid

Found by a model-run test of 0.5.0. A departed writer invalidates the value once, since an adopter may write it later. That one time was spent while the chain was open, and the
successor's report then set the value again.

While a resource has a chain, the invalidation no longer counts as done. The end of the chain repeats it for each departed lock that still has PW or EX. No handler of a report needs to know.

Test: `locks/direct_grant_revives_value.py`.

The [removal of direct grants](../direct-grants-removal.md) has since replaced this fix. The regression script remains.
