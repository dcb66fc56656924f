# SOCK-8: idle client blocks rejoin

Found by a model-run tester. With a fence agent, a client without locks got `TRYAGAIN` for ever, while the rejoin waited for its exit.

Cause: Only connections with locks were fenced, but every process that has connected is awaited.

Fix: until the rejoin, each process that is older than the fence gets `FENCED`, on any connection. Cost: that includes an old process that had never connected.

Tests: `tests/regression/clients/idle_client_blocks_rejoin_with_fence_agent.py`.
