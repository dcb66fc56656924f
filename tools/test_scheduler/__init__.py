"""Runs the real-time tests of scripts/test on reserved CPUs. See docs/internals/testing.md."""
