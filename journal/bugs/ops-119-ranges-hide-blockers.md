# OPS-119: many ranges of one name hid the root blockers of other names

Found by a model-run test of the fix of OPS-105; no release has it. That fix exempted ranges from the limit for each name, so they could fill a node's whole report. They now get at most three quarters of it.

Test: `operations/range_holders_hide_other_blockers.py`.
