# PAGE-15: a handler got EX beside an orphan on a name without a page

A model-run tester found it in the first fix of [PAGE-1](page-1-orphan-blocks-page-recovery.md). No release has it. After two nodes had failed together, 29 of 60 such adoptions were granted.

**Cause.** Any failed probe counted as an unwritten page, and a frozen guard name fails every probe. A prepared lock that a failed keeper had kept was passed with no probe at all.

**Fix.** A second probe, in CR, tells a guard from a frozen name. Only a guard, or a call of `confirm_page_written` on the handler's node during the recovery, lets an adoption pass an orphan.

A second model-run test broke that: the last recovery completed between the probe in PR and the one in CR, and up to 752 adoptions were granted. Now the probe in CR comes first, both must be of one epoch,
only `conflict` shows a guard, and an adoption without a running recovery passes nothing. `tests/regression/pages/unfreeze_between_probes_passes_orphan.py` has that case.

**Cost.** An orphan on a written page refused the handler again, which was [PAGE-16](page-16-orphan-on-written-page.md).

**Tests.** `PersistentIdentityTest.FrozenGuardNameIsNoEvidenceOfPage`, `tests/regression/pages/handler_passes_orphan_without_page.py`.
