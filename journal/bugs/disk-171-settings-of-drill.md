# DISK-171: `restore` over the image of a restore test took that image's settings

Found by a model-run tester of the operator's tools. A removed user could lock again, and a test's `upgrade finalize` finalized production.

**Cause.** The higher revision won although the two images had diverged, and each restore adds 10,000.

**Fix.** **Invariant:** a replaced image overrides the backup's settings only if it is known to continue the backup. An image file does if it is the backup's image, has replaced it in place, or is that of a running node's record.
A Ceph backup names no image, so there the replaced image counts unless it is 10,000 epochs ahead, as after a restore or a reset. Otherwise settings that differ cause a refusal, which `--accept-lost-settings` ends in favour of the backup.
Taking the backup's silently was rejected, since production may have run on a restored image and removed a user there.

**Cost.** That second case is refused too while no node runs. Keep-outs, drains and host fences are merged as before.

**Tests.** `disk/restore_takes_settings_of_drill_image.py` and `ceph/rbd_restore_takes_settings_of_drill.py`.
