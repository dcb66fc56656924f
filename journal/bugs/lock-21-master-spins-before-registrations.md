# LOCK-21: a master never slept while an adoption waited for the registrations

**Found by** the simulator: 1 of 20,000 fresh seeds, 9100011924 at ff357aa1. It was not shown on a real cluster. By reading, 0.5.0 has it.

**How it showed.** A node's next deadline stayed in the past for 110 ms, while a stalled link kept it in the phase `registering`. A real node would use a whole core until that phase ends. No answer was wrong.

**Cause.** An adoption that waits for a recall is tried again after 1 ms. That needs the registrations to be complete, but the retry's deadline counted in every phase.

**Fix.** The deadline counts only from the phase `restoring` on. The start of that phase runs a retry that is due.

**Cost.** None.

**Test.** `MasterSleepsWhileAdoptionAwaitsRegistrations`, which fails without the fix.
