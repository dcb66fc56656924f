# PAGE-12: with 3,000 pending page reads, no page arrived any more

**Found by** a model-run tester.

**Symptom.** About 500 pages arrived in the first 1.5 s, and none afterwards.

**Cause.** The sender queued every answer. The reader dropped the answers to expired reads, and each repetition queued
behind those.

**Fix.** A reader has at most 64 unanswered queries at each node. It sends the newest waiting read first, since the
oldest would expire in flight, and caches a late answer. No message changes.

**Test.** `tests/regression/pages/page_reads_collapse.py`, and `ExpiredReadsDoNotDelayLaterOnes` in
`page_transfer_test.cpp`.

**Cost.** At most 64 pages per round trip and node. Only pages below 1 KiB had more.
