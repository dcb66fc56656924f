# DISK-34: status shows a node that refuses the image as down

Class 3, open. An independent model's test of the fix of NODE-16 found it.

**Cause.** Such a node used to exit. It now repeats its join, and does not answer between two attempts. No fix has been attempted.

**Test.** `tests/bugs/disk/status_hides_refusing_node.py`, which is expected to fail.
