# DISK-4: a TLS key update broke the disk connection

**Found** by an independent model's test of the disk service. Every backup of a disk above 252 GiB failed with
"Decryption has failed".

**Cause.** GnuTLS replaces an AES-GCM key after 2^24 records. That changes the session's state for both directions,
while another nbdkit worker waits inside `gnutls_record_recv`. A node's connections had the same fault. The regression
test showed a second one: with short replies, `gnutls_record_cork` cancelled the scheduled update, so the key stayed in
use past its limit.

**Fix.** `TlsSession` admits one thread at a time to GnuTLS, and waits for the socket outside its mutex, so a blocked
send delays no receive. It updates the key itself. `GNUTLS_NO_AUTO_REKEY` would have weakened the encryption, and
ChaCha20 is [much slower](../disk-tls.md). Peer connections have their own record layer, which already updates its keys.

**Cost.** One connection no longer encrypts and decrypts in parallel, and a read that must wait takes two more system
calls.

**Tests.** `tests/test_disk_key_updates.py` starts both ends 512 records before the limit.
`tests/regression/disk/backup_fails_beyond_252_gib.py` transfers the whole amount, and is run manually.
