# Reused pages counted twice towards a commit's limit

**Found by** an independent, model-run test of the engine.

**Symptom.** A commit of about 1,800 pages failed with 54000, with a limit of 2,857.

**Cause.** After eight failed attempts a commit pins what it loads. It loaded the reused pages that had partial frames, so they counted as pinned and as new.

**Fix.** A commit no longer loads a page that it creates: see [bugs/commit_restarts_for_each_reused_page.md](commit_restarts_for_each_reused_page.md), which also names the test.

**Cost.** None.
