# CLIENT-190: a Python argument that could not be encoded changed the client's state

**Found by** a model-run tester of the clients. 0.5.0 has it.

**Symptom.** After `prepare(uuid.uuid4())` had raised, the block's exit orphaned its persistent locks. After such a `join_id`, the client could begin no transaction.

**Cause.** The protocol encodes a command outside the generator of its call, which was then closed without running its handlers.

**Fix.** The error is thrown into the generator, like an error reply. A prepare counts it as a refusal.

**Test.** `tests/regression/clients/python_encoding_error_keeps_state.py`.
