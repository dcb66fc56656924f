"""The asyncio client. Cancelling a task reverts the call that it awaits, so no lock leaks.

    async with interlock.aio.connect("node-0.sock") as client, client.acquire("seat/12/7", "EX"):
        await client.write_disk(4096, b"sold")
"""

from interlock.aio.client import Client, Notice, connect
from interlock.aio.locks import BlockingNotice, Lock
from interlock.aio.transaction import Transaction

__all__ = ["BlockingNotice", "Client", "Lock", "Notice", "Transaction", "connect"]
