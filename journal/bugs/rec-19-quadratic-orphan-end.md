# REC-19: adopting a hot table's orphans stalls its master

**Found by:** an independent model's test of the core.

**Symptom:** With 40,000 orphans on one name, unrelated requests took 1.7 s.

**Cause:** The master scanned the holders for each ended orphan.

**Fix:** It indexes its persistent locks by owner and ID.

**Test:** `tests/regression/recovery/hot_table_adoption_stalls_master.py`.

**Cost:** One hash table entry for each mastered persistent lock. A recovery handler's `adopt_lock` still reads every
persistent lock of its name.
