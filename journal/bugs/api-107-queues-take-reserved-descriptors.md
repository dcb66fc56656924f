# API-107: queues take reserved descriptors

Found by a model-run tester. An attached process created queues up to the node's limit of open files, so the node could not reconnect to its disk, and was evicted.

Cause: `open_queue` lacked the check of `attach_process`.

Fix: such a queue gets `retryable` with the cause `limit`. The descriptors of disk buffers are closed within their operation, and need no check. No cost.

Test: `tests/regression/api/queues_exhaust_node_descriptors.py`.
