"""Black-box checks of the SQLite extension. scripts/check-sqlite runs them at any size."""
