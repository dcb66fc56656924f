# DL-105: a range conversion from PR to CW caused a deadlock error without a cycle

Found by a model-run test of 0.5.0, with a slow link or a crash of the master. A new range request learns of each conversion that gets ahead of it from a further message. Until then the graph put the conversion behind it, with its held mode.
An up-conversion keeps every conflict of that mode, but one between PR and CW does not.

Such a conversion now blocks the request only if both of its modes do. That holds on either side of the request, and the master's message adds the remaining edges.

Test: `deadlock/range_exchange_causes_false_deadlock.py`.
