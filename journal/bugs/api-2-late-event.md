# API-2: a late event changed the mode of another lock

**Found by** an independent model's check of recorded histories.

**Symptom.** After the late poll of a released lock's grant, an unrelated lock had the wrong outcomes of API-1.

**Cause.** The recorded mode was stored by handle index, without the generation.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md): each update compares the generation and the
request number.

**Test.** `tests/regression/api/late_event_changes_other_lock.py`,
`tests/regression/api/failed_down_conversion_releases_lock.py`.

**Cost.** That of API-1.
