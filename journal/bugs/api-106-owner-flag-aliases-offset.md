# API-106: owner flag aliases offset

Found by a model-run tester. A write at 2^59 + N was confirmed, and overwrote offset N, also on SQLite's disk.

Cause: Every caller's offset was masked with `kDiskOwnerFlag` before its range check.

Fix: the flag counts only after `Node::allow_owner_writes()`, or `DISK.OWNER` on the socket. Cost: a program that keeps its own data on SQLite's disk must add that call. A program with the library of 0.5.0 keeps that library's check.

Test: `tests/regression/api/write_offset_aliases_owner_flag.py`.
