# LOCK-7: a conversion that conflicts with nothing waited for a paused node

Found by a model-run test of 0.5.0. The master deferred every conversion while any request awaited a recall. It now defers one only for the reasons that defer a new request, or to keep the order among conversions.

Test: `locks/compatible_conversion_awaits_recall.py`.
