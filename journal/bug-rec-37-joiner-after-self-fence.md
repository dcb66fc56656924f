# REC-37: a joiner after the only member's self-fence ends every persistent lock

Class 1, open. It is what remains of [REC-33](bug-rec-33-self-fence-of-only-member.md).

**Cause.** The fenced node's registry is valid only if no epoch has passed without it, and a joiner starts with an empty one.
A fix needs the record to make joiners wait for that node. That has not been attempted.

**Test.** `tests/bugs/recovery/handler_death_loses_all_orphans.py --joiner`, which is expected to fail.
