"""The cases and the driver of scripts/benchmark. See docs/performance.md."""
