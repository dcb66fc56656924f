# TEST-2: bug scripts whose setup raced a slow host

**Found by** CI, and by a run of the scripts beside real-time loops that took 35% of each CPU.

- **`thrashing.py`** (NODE-9, DL-11, DL-12) gave each victim a timeout of 200 ms, although a detection may take 2 s. On a
  slow host the requests timed out, and no thrashing period began: 6 setup errors in 7 runs. The first series is
  unchanged. If no period has begun, further series follow with longer timeouts. A first attempt used 2 s from the
  start. That hid NODE-9 at 0102b31, whose stall then ended within the setup.
- **`idle_timeout_after_node_pause.py`** (CLIENT-10) acquired 50 locks in turn. The first sessions were then really idle
  for 500 ms, which the script did not measure. The requests are now concurrent, and their time is measured.
- **`join_wait_exceeds_join_timeout.py`** (NODE-2) waited 40 s for the eviction that precedes its measurement. That takes 24 s,
  and a host stall that lets another member's lease lapse restarts it. The setup now waits 180 s. The rejoin still has 70 s.
- **The short audit** compares commit rates before and after a fault, so other tests' load could fail it. It is now a stage of its own.

No check of a result has changed.

## A full lock log on a busy disk

**`python_refused_prepare_leaves_orphan.py`** (PREP-17) prepares 2 million locks with long names, until the log is full. In one of three runs beside compilers, its setup got `retryable` with the cause
`recovery`. Three of its 450 prepares take 0.8 to 2.4 s on that disk, probably because the ring is full and they wait for a checkpoint. A request that waits 8.5 s is refused, as the
guarantees say. The script's files are now on a tmpfs, where no prepare took 250 ms. Its checks are unchanged, and it needs 2 GiB more memory.
