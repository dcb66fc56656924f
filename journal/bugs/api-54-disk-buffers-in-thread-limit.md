# API-54: disk buffers count toward the limit of threads

Class 3, open. It is the remainder of [API-46](api-46-disk-call-blocks.md), found while fixing that.

**Effect.** After concurrent small disk calls, an attached process can have as few as 65,467 threads and queues, instead of 65,531.

**Cause.** Up to 64 disk buffers are blocks of the same segment.

**Rejected.** 64 further blocks need a longer `ClientHeader::ready_blocks`, so nodes would refuse released libraries. Buffers at the end of the
segment need 4 GiB of address space in `map_file_range`. A memfd for each call needs a free descriptor.

**Test.** `tests/regression/api/disk_call_takes_thread_block.py`, which is expected to fail.
