"""Plants one bug at a time, and verifies that a test or a simulator seed fails."""
