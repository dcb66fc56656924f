# DL-14: conversion deadlocks begin a thrashing period (open)

**Found by** an independent model's test. At peak on 1,000 seats, a pause of 0.6 s began one although seats were locked in order.

**Cause.** Since [the fix of DL-3](dl-3-second-victim.md), general rounds resolve conversion deadlocks, and counted the
transactions behind them as chained.

**Failed attempt, in commit d0d37999.** A deadlock whose requests all convert locks on one resource did not count. The script then
passed, but that workload had no load control. In an independent model's test on three CPUs, nothing committed for 20 s after an overload
of 2 s. That is worse than the period, so the change was reverted.

**Tests.** `deadlock/conversion_deadlocks_start_thrashing.py` needs no load. `deadlock/short_pause_starts_thrashing.py` needs an idle host.
