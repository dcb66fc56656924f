# DISK-46: durable writes are slow under write load on XFS (open)

**Found by** a model's rerun of the scripts of DISK-10.

**Symptom.** On two CPUs of a saturated host, `disk/xfs_write_load_starvation.py` measured a mean write of over 0.5 s in two of three runs. It also did so with 0.3.1.

**The cause is unknown, and no fix was attempted.** It may be the host's load alone, or a remainder of DISK-10.

**Test.** That script, which is expected to fail. It needs a loop device, and CI does not run it.
