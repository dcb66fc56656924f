# NODE-51: a demoted node scanned a hot name's locks for every message

**Found by** a run on 16 machines, and reproduced by a model-run tester.

**Symptom.** A pause of 0.3 s of a master with 800,000 locks of its own on one name cost 6 to 8 s, or an eviction.

**Cause.** A grant that awaits a value block asked after each received segment whether its name was restored, which visited all locks of the
name. The answers to those locks were the segments.

**Fix.** The restorer lists a name's locks once in an epoch, and removes the answered ones from that list. It also sends the locks of a
demanded name in slices, after the first 65.

**Cost.** A name with many locks needs more iterations of the event loop for its restoration.

**Test.** `tests/regression/node/demoted_node_rescans_hot_name.py`, and `StepSizeTest.TakeoverRestoresLocksInSlices` for the slices.
