# Keys, ciphers and addresses of the disk connection

`tests/test_disk_connections.py` has the cases. Rejected options were reasoned about and not built.

## Three faults in nbdkit's use of GnuTLS

1. A worker that finds its connection dead calls `gnutls_bye(GNUTLS_SHUT_WR)` while others send. At abe284a the service
   did not survive 50 clients that were killed during 1 MiB reads.
2. The connection used ChaCha20. A pre-shared key implies SHA-256, which excludes AES-256-GCM, and ChaCha20 precedes
   AES-128-GCM in the default order. Neither nbdkit 1.32 nor libnbd 1.14 has an option for the order.
3. GnuTLS read the key file for each handshake, so a half-written file refused every node.

| Option | Verdict |
|---|---|
| One worker per connection | Cures 1, but a flush then blocks the reads and the liveness probe. |
| Restart the service after an abort | Every grant waits meanwhile. |
| `GNUTLS_SYSTEM_PRIORITY_FILE` | Cures 2, but replaces the host's policy. |
| A TLS proxy before nbdkit, or an NBD server of our own | Two more copies and wake-ups, or much more code. |
| Preload the plugin, and replace three GnuTLS functions | Chosen: about 80 lines, and no new file to install. |

The half-close is now skipped; nbdkit closes both directions after its workers end. The service then survived 1,500
killed clients:

    INTERLOCK_CLIENT_DEATH_COUNT=1500 python3 -m pytest tests/test_disk_connections.py -k clients_that_die

A test checks the negotiated cipher. Reads of 1 MiB on four socket connections rose from 190 (176) MiB/s at abe284a to
517 (431) at 8c12ad1: the median and the worst of eight machines with 4 cores, each with one node and its disk.

## The client's keys

libnbd takes only a path, and reads it in mid-handshake. The client first wrote the one selected key to a `memfd`, and
now [runs TLS itself](bugs/node-30-blocking-handshake.md). The last good keys belong to the process and not to a node, because a rejoin creates a new
node. A refused key is final only for a node that has never connected.

## Addresses

`nbd_aio_connect_tcp` resolves the name on the thread that renews the lease, and it failed on `::1` with a TLS error
that looked like a wrong key. The client now passes a socket address.

A lookup for each connection, as the peers had, is not enough even on another thread: the connection that fences a
failed node may be opened only then, and a rejoin opens all of them. So one cache serves the process, and answers with
old addresses while it refreshes them. Each user tries every address. The disk client moves the one that worked to the
front, since a silent address costs it 0.5 to 2 s for each connection.

## The assumptions, compared with their sources

These were compared with the NBD specification (`doc/proto.md`) and the source of nbdkit 1.32.5 and 1.33.11.

| Assumption | Finding | Change |
|---|---|---|
| nbdkit calls the replaced functions. | True in both, but `raw_recv` already has a `recv` variant for Windows. A switch would silently remove the input limit. | The service refuses connections unless it has seen six of them called, and the package needs the series it was built with. `close`, `gnutls_bye` and the sending functions come too late for that check, as its first version showed by refusing every connection. |
| The greeting's flags are 3. | Wrong. A client should ignore unknown flags, and must not set `NO_ZEROES` unless the server has. | Only `FIXED_NEWSTYLE` is required and sent. |
| The flags, `STARTTLS` and the ClientHello may precede the replies. | The specification orders them after the replies. nbdkit reads exact sizes, so it works. | Kept, and stated in the header: the early proof of the key is what protects a node from [a flood](bugs/ops-2-idle-connections.md). |
| Only one thread at a time has deferred ciphertext. | nbdkit holds its write lock around each reply. No GnuTLS contract says that a receive sends nothing. | One queue for each session orders all output. With two senders, the earlier code corrupted the stream in its first run. |
