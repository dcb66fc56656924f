# REC-16: a released adoption still leaves an orphan

**Found by:** a model's review, with simulator seed 1116992 at 5161164.

**Symptom:** A handler adopted a persistent lock, and crashed before it announced the predecessor's end. The next
handler released the adopter's lock, and the first owner's entry became an orphan.

**Cause:** The survivors have both entries, and have the same state whether the grant was delivered or not.

**Fix:** None. No protocol can make a local delivery and its announcement atomic, so one of the two cases must err, and
an extra orphan is the safe error. The lock is retained for both incarnations, and `release_retained_lock` for both ends
it.

**Test:** `UnannouncedAdoptionIsRetainedForBothHolders` reproduces the state.

**Cost:** An orphan that no prepare record names, which the manual says to purge.

**Rejected:** Ending the predecessor together with the adopter's entry. That passed the reproduction, but simulator seed
723 then lost a persistent lock whose adoption had never been delivered. Announcing the end before the delivery has the
same fault.
