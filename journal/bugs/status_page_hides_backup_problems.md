# The status page hid problems of the backup

**Found by** an independent, model-run test of the status page.

**Symptom.** The page was green while `hexad status` said "1 gap", and for 3 s after a controller's restart with a broken store. Any delay without a known cause read "the store is slow".

**Cause.** The page ignored `gap_count`. A problem was reported only once the latest point was 5 s old, and a controller without one counted from its own start. Nothing measured the store.

**Fix.** A gap, or the lack of a restorable point, makes the banner yellow. A failure shows as soon as the archiver has seen it. `TimedStore` measures the requests, and other delays have their own messages.

**Test.** `test_page_shows_a_gap_and_a_broken_store`, in Chromium. `test_commits_continue_while_the_store_hangs_and_are_restored` requires "the store is slow".

**Cost.** The banner stays yellow until the gap expires.
