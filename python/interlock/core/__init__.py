"""The protocol without I/O, which the blocking client and the asyncio client share."""
