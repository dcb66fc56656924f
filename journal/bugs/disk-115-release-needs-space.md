# DISK-115: on a full storage, prepared transactions could not end

**Found by** a model-run tester of the back ends.

**Symptom.** With `local`, `rbd` and a moved image file, `PREPARED.END` got `retryable`, and the locks stayed.

**Cause.** The log reserves space by writing one block in each MiB, and only the disk service allocated the rest of it. `rsync -S` turned even that into holes.

**Fix.** A device allocates each MiB before its first write to it: `local` by `fallocate`, and `rbd` by a compare-and-write of zeros at its end, which extends the object and changes no data.
The disk service allocates its slots again at each start.

**Cost.** One more call for each MiB of the log that a keeper writes for the first time.

**Test.** `release_needs_free_space.py` and `moved_image_has_sparse_lock_log.py` in `tests/regression/disk`.
