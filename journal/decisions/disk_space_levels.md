# Five levels of disk space

## Problem

The manual needed 933 words and 13 fractions of the reserve to say what a node does as its disk fills. Each fraction came from one bug, and
nobody could predict a node's state from them.

## Options

| Option | Verdict |
|---|---|
| Reserve page extents on every copy before the writer allocates from them, and preallocate the WAL | Not built. It would leave two rules, but a page of 100 bytes would take 8 KiB, and existing volumes can be overcommitted |
| One level for all work that frees space | Rejected. Materialization can take more than it frees, and would leave cleaning no space for a file |
| Stop fetches where the writer's chunks stop | Rejected. A recovery needs the tails of exhausted nodes |
| **Each level is half of the one above** | Chosen |

| Use | Stopped at | Stops at | Space above the next level |
|---|---|---|---|
| An urgent new copy, or a fetch with a backlog of over a reserve | 7/8 | 1, the low level | |
| The writer's chunks | 1/2 | 1/2 | 1/4, was 1/8 |
| Fetching chunks | 3/8 | 1/4 | 1/8, as before |
| Writing pages | 1/4 | 1/8 | 3/32, was 1/8: three page files instead of four |
| Repairing pages | 5/32 | Where it leaves the space to clean one file | |
| Cleaning | 1/8 | 1/32, the size of a page file, which stays for the manifest | |
| The limit on a low node's dead images | 1/64 | 1/32, likewise | |

What remains are five levels, one margin of 1/8, and the sizes of a WAL file and a page file. The manual has 340 words. The code is no smaller: the rules below are as they were.

**Cost.** An urgent repair loses 1/8 reserve. During an upgrade, the controller expects an older node to fetch between 3/8 and 1/4, so a membership change can wait for it until that node is upgraded.

## The known issues

None of the three is gone.

- [A filled node](../bugs/filled_node_cannot_materialize_backlog.md) now recovers from 1/4 reserve on 3 of 4 seeds, and did on none.
- [Large page files of 0.2.0](../bugs/large_page_files_block_writes_on_low_disks.md) are as large as the whole reserve, so no level makes one fit.
- [A repeated transfer](../bugs/trimmed_chunks_repeat_transfer.md) in that test needs 9/8 of the node's 5/4 reserves. It fits only if fetches take the space of materialization.

## Rules beside the levels

- Under 2 reserves, a node keeps an eighth as many dead images, and no more than it has free space above the reserve. It keeps 1/16 reserve of WAL for peers, frees removed files at once,
  and is no target for moves. A page transfer pauses until its copy's redo is materialized, and drops the chunks that it supersedes. A repeated one first waits up to 3 s for cleaning.
- Under 1, it keeps 1/16 reserve of chunks beyond a hole, and a materialization pauses after every two files while cleaning frees its dead images. One that runs out of space keeps the pages that it has written.
- An exhausted node fetches the images that have shrunk to 2 KiB or less.
- Once the redo that can be materialized is a third of the free space above 1/8 reserve, the node materializes it at once, and fetches no chunks meanwhile. While a writer is connected, held redo
  counts for this too, and the writer pins its snapshots. Over half of that space, it is materialized in steps of that size, oldest first.
- A transfer is *repeated* if the previous one left a hole that no peer's log covers. It is the last one if the node keeps the chunks that arrive meanwhile. A voter with a backlog of at most 1/16 reserve
  keeps them until its node is exhausted. A higher `min_repair_rate` reduces the space that they need.
- The limit on a WAL file is at least 2 MiB, and 1/256 of the file system or of 2 GiB, whichever is less. That on a page file is set at the start, and is at least 1 MiB and 1/16,384 of the
  file system. Files of over twice the limit are split as soon as there is space for their live pages.
