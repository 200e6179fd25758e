# Concurrent bulk commits evicted each other's pages

**Found by** loading the large ledger on separate machines, with 4,000 segments, 16 connections and 32 MiB of cache.

**Symptom.** The load ran at 14,000 rows/s, with half of the writer's CPU in `LocateLeaves`. After two minutes it failed, and `hexad bench` started again without printing why.
The likely error is 53200, from the wait for the mutex of pinning commits; it was not recorded. 6249e1ec is as slow on a local cluster with `--segments 4000`.

**Cause.** Each commit needed about 500 grafted leaves and 330 new pages at once, and the cache had 3,800 frames. So each reloaded its leaves and evicted those of the others, and failed
eight times before it pinned them. With so many segments, each extent of 32 pages also has another bitmap. A failed attempt loaded the missing ones, but by its next attempt
the loop's other commits had taken those page ids. Pinning then repeated two descents for each row in each attempt.

**Fix.** A commit that needs over a sixteenth of the frames pins its pages as soon as one is missing. It takes its page ids out of the loop's reserve and loads their bitmaps before the attempt.
Rows in a pinned leaf are skipped, and a pinning commit reads eight times as far ahead. The estimate of new pages was too low for random keys, which cost one more attempt. `hexad bench` prints the error.

**Tests.** `ConcurrentLoadTest` had 252 restarts and 11,206 reads for 48 commits, and now has 29 and 1,618. On a busy local cluster, whose storage nodes then limit the rate, the load went
from 27,000 to 31,000 rows/s to 80,000 to 87,000. On separate machines a later load, with 64 MiB of cache and so not the same case, reached 889,000 entries/s.

**Cost.** Such commits take turns. The simulator charges no CPU time, and there a nearly final version loaded 0 to 40% more slowly than repeated attempts did.
