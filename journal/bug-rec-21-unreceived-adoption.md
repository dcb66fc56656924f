# REC-21 (open): a listing omits an orphan during an unreceived adoption

**Found by** an independent model's check of recorded histories.

**Symptom.** The listing is empty between the engine's grant of an adoption and its receipt. If the adoption is then
cancelled, the orphan is listed again. It excludes other locks throughout.

**Cause.** The engine ends the orphan's registry entry at its own grant, while the client can undo the adoption until
the application receives it.

**Fix.** None yet, and none was implemented. Keeping the predecessor until the receipt is unsafe: the departure of its
keeper voids a claim whose grant is already in the client's ring. The registry needs a mark for an unreceived adoption,
for which a listing or purge waits.

**Test.** `tests/bugs/recovery/unreceived_adoption_hides_orphan.py`.

**Cost.** None.
