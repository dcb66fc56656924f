# DL-14: conversion deadlocks began a thrashing period

**Found by** an independent model's test. At peak on 1,000 seats, a pause of 0.6 s began one although seats were locked in order.

**Cause.** Since [the fix of DL-3](bug-dl-3-second-victim.md), general rounds resolve conversion deadlocks, and counted the
transactions behind them as chained.

**Fix.** A deadlock whose requests all convert locks on one resource does not count.

**Test.** `deadlock/short_pause_starts_thrashing.py`.

**Cost.** Load control does not limit a workload that has only such deadlocks.
