# PAGE-16: an orphan on a written page refuses the recovery handler (open)

This is what remains of [PAGE-1](page-1-orphan-blocks-page-recovery.md). A written page has no guard, so nothing shows that its name is a page. Passing the orphan without that evidence was tried, and granted EX twice ([PAGE-15](page-15-orphan-passed-without-page.md)).
A handler that first calls `confirm_page_written` for the name is granted. Left to try: an option of `adopt_lock` that states the repair of a page.

Test: `pages/orphan_blocks_page_recovery.py --written`, expected to fail.
