# OPS-4: a rejoin applied half of an edited configuration

**Found** by an independent model's test of the operator tools. `status` reported no drift, although the socket server
kept its old settings.

**Cause.** Each incarnation read the file, and the socket server read it once.

**Fix.** Every incarnation of `interlock node` uses the configuration of the process's start, as the manual says. An
edit needs a restart.

**Test.** `tests/regression/operations/rejoin_rereads_configuration.py`.
