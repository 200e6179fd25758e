# Pinned snapshots

## Problem

The redo that a snapshot holds had to fit in memory, although it was in [delta files](delta_files.md). So a snapshot expired at 70% of a node's
`redo_memory`, which a small cluster under a heavy load fills in seconds. A failover also ended the snapshots of a replica that was 3 s late.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Read held redo from delta files | It is the *new* snapshots that need that redo, so each of their misses would search hundreds of files | Rejected |
| Keep the old page files and deltas of every materialization | The writer need not name snapshots, but each job keeps a whole copy: 400 GB for each 8 GB of redo | Rejected |
| Materialize at the snapshot, and keep those files | Cleaning must spare them, and a file stays whole for one changed page. A page base cannot lie within a chunk, as a snapshot does | Rejected |
| **Before a page advances past the snapshot, store its version in separate files** | One more read and write of each page that changes, once for each snapshot | Chosen |

## Choices

- **The minimum read point keeps its meaning.** It passes the snapshot, and the frames name the snapshot beside it. Cuts, recovery and I5 did not change.
- **A pinned image is right by construction,** since it is built like any read at that LSN. A copy that has missed the pin, has caught up by a
  page transfer, or has a damaged pinned file refuses the read, and another copy serves it. So pinned files need no repair, scrubbing or transfer.
- **Holding redo comes first.** An hour on a node with 400 GB is 2.7 GB of redo, but changes 57% of the pages (calculated). A node asks for a pin at 45% of its
  memory, where the release starts a paced job and delays no commit, and only if it has space for every page. Otherwise the snapshot is
  pinned at the limits at which it used to expire.
- **The quota is the node's own affair.** It drops the oldest snapshot's pages, well before it is low. The writer does not learn of that.
- **A new writer waits for replicas as long as for a silent one,** 15 s, unless held redo is short of space. It learns the pinned snapshots from them, and the
  nodes ignore its read point until that has passed theirs.

## Limits

Sixteen snapshots can be pinned. They [share their images](../bugs/pinned_snapshots_block_commits.md). Later ones hold redo as before. So does the snapshot of `hexad verify`, which continues at a newer one.
