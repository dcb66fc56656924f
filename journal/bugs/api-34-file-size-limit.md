# API-34: `attach` failed under a file size limit

Class 3. An independent model's test of host conditions found it.

**Cause.** Each attached process gets a sparse memfd of 4 GiB, and `RLIMIT_FSIZE` applies to it.

**Fix.** The file is as large as the limit permits, and both sides take the number of blocks from its size. A disk buffer above the
process's own limit gives `io_error` instead of `SIGXFSZ`.

**Tests.** `tests/regression/api/file_size_limit.py` and `FileSizeLimitBoundsAttachedProcessWithoutSignal`.

**Cost.** None. The layout is unchanged, so a library of 0.3.0 attaches too, but does not know the lower number of blocks.
