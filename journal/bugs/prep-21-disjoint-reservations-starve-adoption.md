# PREP-21: bookings of disjoint ranges starved the adoption of a prepared range

Found by a model-run test of 0.5.0, without a fault. An adoption waited until the whole resource had no revocable lock, and `acquire_all` kept making reservations for other keys. It now recalls and awaits only those that overlap its range.

Test: `prepared/disjoint_reservations_starve_adoption.py`.
