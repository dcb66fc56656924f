# API-33: a paused process delayed other sessions

Class 3. An independent model's test of locks and deadlocks found it.

**Effect.** While a process with 5,000 granted waits was paused, another session's wake-up took 1 s.

**Cause.** Each window of stopped sessions took 20 ms to expire, and the next one was again full of them.

**Fix.** If a window expires and no session of the previous one has run, further sessions are woken outside the window, twice as many each
time. Exempting a whole process instead would wake all threads of an overloaded one at once.

**Tests.** `tests/regression/api/paused_process_delays_other_sessions.py`, `ManyStoppedSessionsExpireInLogarithmicTime` and
`SlowSessionsCauseNoBurst`.

**Cost.** The delay is still 20 ms for each doubling: about 150 ms for 5,000 threads on 4 CPUs.
