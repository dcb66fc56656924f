# RBD-171: `inf` or `nan` in a monitor's reply failed the check of the pool

A model-run tester named it as a lead. No node would start, since the reply is then no valid JSON. It was not seen on a real Ceph: the tested release has no read balance score.

**Fix.** Such a literal outside a string is read as null. The check uses no floating-point value.

**Test.** `CephJsonTest`.
