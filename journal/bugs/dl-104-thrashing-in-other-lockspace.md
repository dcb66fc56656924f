# DL-104: thrashing in one lockspace starts a thrashing period in another (open)

Found by a model-run test of 0.5.0. The notice pairs the highest chained count of a round with its last cycle, whichever lockspace that has. No fix was attempted. Left to try: one count and one notice for each lockspace.

Test: `deadlock/thrashing_period_in_other_lockspace.py`, expected to fail.
