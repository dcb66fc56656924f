# DL-101: a running fence agent hid conversion deadlocks among healthy nodes

Found by a model-run test of 0.5.0. A request waits without a position until each revocable lock in its way has answered the recall, or its owner's lease has expired. With an agent, "expired" also meant "fenced".

These are now two facts in `ReportTable`. Once its lease has *lapsed*, a departed node delivers no further grant, so its revocable locks become ordinary upper bounds, and requests queue behind them. They still end only after the fence.

Test: `deadlock/fence_agent_hides_deadlock.py`.
