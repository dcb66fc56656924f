# REC-16: a released adoption still leaves an orphan

**Found by:** a model's review, with simulator seed 1116992 at 5161164.

**Symptom:** A handler adopted a persistent lock, and crashed before it announced the predecessor's end. The next
handler released the adopter's lock with success, and the first owner's entry became an orphan.

**Cause:** The survivors have both entries. Their state is the same whether the adopter crashed just before or just after
the application received its grant, and no further message changes that: it only moves the point of the crash. In the first
case the lock must remain, and in the second it must end. `release_retained_lock` guessed, and reported success.

**Fix:** A successful release has ended the lock for good, so a release that cannot know that is refused. While an entry on the
name has a second holder, or is unconfirmed ([REC-24](rec-24-release-of-unreceived-adoption.md)), the call fails with
`conflict` and changes nothing. The handler, which has the application's log, decides: it adopts the lock, which ends both
entries, or leaves one orphan.

**Test:** `RefusesReleaseOfUnannouncedAdoption` and `AdoptionEndsBothHoldersOfUnannouncedAdoption` have the state of that seed. They
replace a test in which a release for each of the two holders ended the lock. The simulator refuses a `conflict` unless an adopter of the name has failed, or a handler has orphaned its adoption, before the cluster was stable again.

**Cost:** Handlers must expect `conflict`. A name that is refused waits for the end of the recovery, and then for a purge.

**Rejected:** Ending the predecessor together with the adopter's entry. That passed the reproduction, but simulator seed
723 then lost a persistent lock whose adoption had never been delivered. Announcing the end before the delivery has the
same fault.
