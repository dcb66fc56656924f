# DISK-18: an interrupted restore left the image refused

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** After a signal at the first rename, the service refused the unchanged image.

**Cause.** `disk.state` changed first, and two renames left a moment without an image.

**Fix.** The new file gets its owner, the old one gets a second hard link, one rename replaces it, and `disk.state`
changes last. A leftover link would have hidden the deletion of a served image, so that check now looks at the path once
the link count falls.

**Test.** Its cases in `tests/regression`, and `tests/test_disk_interruptions.py`, which kills `restore` and
`accept-image` before each system call that writes, resizes, links or renames.

**Cost.** The image's file system needs hard links.
