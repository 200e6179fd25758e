# Recovery and catching up on slow links

## The problem

Two outages did not end by themselves. In both, a fixed timeout discarded work that was making progress.

| Case, with real processes and `tc` | Before | After (one run) |
|---|---|---|
| The writer dies late in a 200 MiB commit, and storage replies get 100 Mbit/s | 12 to 19 recoveries in 90 s, and none ends | One recovery of 15.7 s |
| A site that missed 480 MiB returns over 200 Mbit/s | 1,400 MiB received, and at most 5 of 96 copies finish | 496 MiB, and all 96 |
| Then another site is lost | No commit | Commits after 2.1 s |

## What each change gains

The simulator's `SlowLinkTest`, with one change removed at a time. The tail is 4 MB, and so is what each returning node
missed. The ratio is bytes received to bytes missed. "Unfinished" means not within 1.33 times the ideal duration, where the ratio is 1.36.

| Removed | Pages | Chunks | Pages, with three connection resets |
|---|---|---|---|
| Nothing | 1.04 | 1.02 | 1.02 |
| Timeouts from the last bytes | Unfinished | Unfinished | 1.02 (one page in each reply) |
| The limits of two transfers, and two chunk requests for each peer | 1.14 | 1.07 | 1.24 |
| Resuming | 1.04 | 1.02 | 1.26 |

| Removed | Claims: reading takes 10 s | Replicating takes 10 s | Reading takes 40 s |
|---|---|---|---|
| Nothing | 1 | 1 | 3 |
| Timeouts from the last bytes | 5, unfinished after 20 s | 7, unfinished after 30 s | 17, unfinished after 120 s |
| Progress keeps the claim | 6, unfinished | 6 | 17, unfinished |
| Doubling | 1 | 1 | 8, unfinished |

Without keeping chunks, a recovery whose connections are reset every 2.5 s does not finish 5 s after the last reset.

## Decisions

- **Progress is bytes, not replies.** One reply is up to 2 MiB, and any size is too large for some link. Only bytes of large
  frames count, or the small replies on the same connection would keep a call to a stalled disk alive. A small call that
  timed out behind a large reply also used to close the connection as silent.
- **Wrong guess: a rising SCL shows that the tail is being replicated.** It rises only with whole replies, and the test needed four
  claims. Copies now report a counter of bytes' arrivals. It counts only while some copy still holds the tail, since a
  lagging copy's progress must not keep recovery from moving the cut.
- **The timeout without progress doubles too**, up to 16 times. Otherwise servers that wait for the same missing records
  would hand over every 4 s, and use up the epochs. The cap bounds the outage if the one that holds the claim is cut off.
- **A waiting transfer gives up its position after a second**, and compares with its peers again. With outdated bases it would
  end below their logs, and need a second transfer.
- **An interrupted transfer stores its pages** under the old base, which is valid because pages may be newer than the base.
  Keeping the files open instead would block materialization while the sources are away. The remaining stripes are only in
  memory, and are forgotten if a page is damaged, because its repair may fetch an older image.

Not done: resuming after a restart of the node, and fetching once for both copies of a site.
