# REC-21: a listing omits an orphan during an unreceived adoption

**Found by** an independent model's check of recorded histories.

**Symptom.** The listing is empty between the engine's grant of an adoption and its receipt. If the adoption is then
cancelled, the orphan is listed again. It excludes other locks throughout.

**Cause.** The engine ends the orphan's registry entry at its own grant, while the client can undo the adoption until
the application receives it.

**Fix.** The adopter's entry is marked as unconfirmed until the receipt. A listing, purge or adoption waits for it.
Keeping the predecessor until the receipt would be unsafe: the departure of its keeper voids a claim whose grant is
already in the client's ring.

**Test.** `tests/regression/recovery/unreceived_adoption_hides_orphan.py`.

**Cost.** A field in the peer protocol, and one more broadcast for each adoption. While an adopter does not poll its
grant, those calls get `retryable` after 8.5 s.
