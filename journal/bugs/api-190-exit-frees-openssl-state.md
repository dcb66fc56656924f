# API-190: `exit` freed OpenSSL's state under an open node

**Found by** CI, as a rare SIGSEGV of the script of [RBD-7](rbd-7-exit.md). 0.5.0 has it, on every back end.

**Symptom.** A process that exits with an open node crashes if a peer or a command connects during its exit handlers, or if one of the node's threads ends then. So does an exit handler, or the destructor of a global object, that destroys the node.

**Cause.** `OPENSSL_cleanup` is an exit handler. [API-28](api-28-exit-with-open-node.md) had fixed the same mistake for GnuTLS, and nobody looked at the other TLS library.

| Option | Outcome |
|---|---|
| `OPENSSL_INIT_NO_ATEXIT` when a node opens | It has no effect if the application has already used OpenSSL, as a database server has. |
| The same when the library loads | It would make a later `CRYPTO_set_mem_functions` of the application fail. |
| Park each thread that needs OpenSSL after the exit began | An exit handler that destroys the node would hang. |
| Fail each later handshake, and free nothing | Chosen. |

**Fix.** Every call of OpenSSL lies in an `OpenSslScope`. An exit handler that precedes OpenSSL's waits for the active scopes, and makes later ones inactive. A node's thread releases its part of OpenSSL's state at the end of each scope, so that its own end calls nothing.
Established connections use Nettle, and continue. The library's other static objects with destructors were listed from its machine code, and none frees memory that a thread uses.

**Cost.** Each step of a handshake creates its thread's random generators again. In an exit handler that was registered before `Node::open`, a node makes no new connection.

**Test.** `tests/regression/api/exit_frees_openssl_state.py`. Both cases fail each time on 0.5.0.

After the fix, none of 3,898 exits on Ceph crashed, against 7 of 3,844 before it.
