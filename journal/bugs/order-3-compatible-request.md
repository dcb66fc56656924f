# ORDER-3: a takeover queued a request because of a later one

**Found by** an independent model's test. A CR request waited indefinitely behind a compatible PR request.

**Cause.** A frozen resource queued each deferred request that conflicted with any queued mode, even that of a later request.

**Fix.** Only holders, conversions and waiters with a lower position block a new request. The others are decided before the
waiters behind them when the resource resumes. Such a request used to keep its position through a second takeover by being queued,
so its `BoundMessage` now carries that position.

**Tests.** `order/compatible_request_queued_in_takeover.py`, `CompatibleRequestTest`.

**Cost.** One byte per `AcquireMessage`, and 96 per contended resource.
