# DISK-217: a failed discard of the lock log kept the nodes out without saying so

A model-run tester found this before the release. Two voters restarted during the command's first swap, which took effect. The repetition succeeded, and no node could join.

**Cause.** That error did not name the keep-outs, and the next run cannot tell them from the operator's.

**Fix.** The error names them, and a successful run lists the nodes that are still kept out.

**Tests.** `pytest --bug DISK-217` covers the list; the failed swap needs a race.
