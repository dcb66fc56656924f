# DL-16: overlapping cycles without one victim each (open)

**Found by** the fix of [DL-10](dl-10-extra-victims.md), of which this is the rest.

**No fix is possible** where no such victims exist. If each of three requests waits for the other two, two must end, and those two form a
cycle: `deadlock/overlapping_cycles_lose_extra_request.py --triangle`.

**Still open.** Deciding whether they exist is an exact cover problem, so a large component keeps its first victims. So does one with
a queued request that blocks by its requested mode while its transaction has further requests. A victim must also have the lowest
victim cost of one of its cycles, on which the progress of retried transactions depends.
