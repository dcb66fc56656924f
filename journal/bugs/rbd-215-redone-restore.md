# RBD-215: a redone restore did not find the renamed image

A model-run tester found this before the release. The operator removed the restored image before any node started, and restored again. The settings of the renamed image were lost.

**Cause.** The first restore overwrote the image ID object with the new image's ID.

**Fix.** A new image's ID is prepended, and `restore` reads the first image that exists. A member's join drops the older IDs, whose settings may be outdated from then on.

**Tests.** `pytest --bug RBD-215`.
