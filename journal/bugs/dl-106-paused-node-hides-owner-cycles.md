# DL-106: with a long suspicion timeout, a paused node hides the cycles among locks outside transactions (open)

Found by a model-run test of 0.5.0. It is what remains of [DL-102](dl-102-postponed-queued-event.md), which has the cause and the fix that is left to try.

Test: `deadlock/postponed_queued_event_hides_deadlock.py`, expected to fail.
