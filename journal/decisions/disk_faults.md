# Disk faults: read errors, invalid records, full disks and descriptors

## The problem

Directed tests of 0.1.0 found five faults in how a node treats its disk.

- One transient EIO on four nodes deleted four intact copies, and the volume never opened. The opposite also held: a disk
  that failed every read stayed live.
- One committed record that did not apply stopped materialization on all six copies, and the WAL grew without bound.
- Full disks made every node exit after each restart, and `DROP TABLE` could not commit. It would have freed nothing,
  since freed pages kept their images.
- Every page file held two descriptors for life.
- A WAL write that extended its file relied on `RWF_DSYNC` alone.

The first three share a cause. The node had one reaction, "this is damaged: replace it", for conditions that are not
damage, or that all copies have at once.

## Read errors

A read is repeated for 0.35 s, which is below `disk_stall_timeout`. What happens then depends on how much is unreadable.

| Option for a page that still cannot be read | Verdict |
|---|---|
| Always fail the copy | Rejected. Four copies with one bad sector each would stop a volume that has every page five times |
| Always repair the page | This was 0.1.0, in which a dead disk stayed live |
| Also read the file's index block: repair the page if that works, and otherwise fail the copy | Chosen |

A node that cannot read its WAL at all exits. Failing its copies instead would flap, as the controller would rebuild them
on the same disk.

A failed copy keeps its manifest record and its first WAL file, so the next start loads it like a copy that has fallen
behind. This costs WAL space until it is replaced. If the WAL is really damaged and the node restarts before then, all
its copies are lost, where 0.1.0 might have lost one. Releasing that WAL would avoid it, but erases without proof.

A failed copy does not recover without a restart. That would need its chain to be rebuilt from the WAL while the node runs.

## Records that do not apply

| Option | Verdict |
|---|---|
| Refuse the record at `Append` | The volume has no pages, so it cannot check a version or a cell index |
| Skip the record | Later records would apply to the wrong contents, and give wrong answers |
| Mark the page invalid, in its image | Chosen |

The mark is a function of the log alone, so it is the same on all copies, whenever they materialize, and transfers carry
it. It is repeated in the file's index, so a restart counts invalid pages without reading them. It uses bytes that format
version 1 left zero.

A record also fails on one copy alone if that copy's memory was corrupted. So the scrubber asks the peers for one invalid
page every 5 s, repair prefers a valid image, and a reader gives up only when a read quorum agrees.

## Full disks

The thresholds have since become [five levels](disk_space_levels.md). Their order is the design: whatever frees space stops last. Recovery needs gossip,
so that stops after the writer's chunks do.

- **Freeing pages needed no new operation.** A bare `Initialize` record gives an image of under 100 bytes that keeps its
  LSN. A true deletion would have needed tombstones for incremental transfers and old snapshots. The engine appends these
  records without latching or loading the pages.
- **Materialization can need more space than is free**, because one small record rewrites a whole page. It now commits the
  pages written so far under the old base, lets cleaning free their predecessors, and skips them the next time.
- **Updates count as growth.** Pages are compressed, so an update of equal size can multiply a page's size. Admitting
  updates could use up the reserve with nothing to reclaim, and then refuse `DROP TABLE` too.
- **Which nodes stop growth?** With "any", one disk full of logs stops the cluster. With "so many that there is no quorum",
  two copies fall behind for good. Two copies of a segment are the compromise.
- **No ballast file.** It would also protect the reserve from other programs, but costs 2 GiB for each node of a local
  cluster. If others take the reserve, nodes keep serving reads, and refuse all writes.

On six 600 MiB file systems, growth was refused after 215,000 rows of 2,000 bytes (410 MiB), no node exited, and
`DROP TABLE` committed. In 0.1.0 it never did.

A single commit larger than about half the reserve can exhaust the nodes while it is being logged. It then waits until
there is space, or until a failover cuts it.

## Descriptors

Page files are opened through an LRU cache. A finished output is synced and handed to the cache at once, as a transfer of
10 GiB writes 160 files. A removed file stays open while it has readers. At most an eighth of the limit waits for paced
truncation, and further files are freed at once.

## Writes that extend the WAL

Before Linux 6.1.64 and 6.7, ext4 syncs a direct `O_DSYNC` write before it updates the file's size (kernel commit
91562895f803). `SystemFile` now tracks a lower bound of the size, and adds `fdatasync` to a write beyond it. A write within
the file costs one more comparison, and no system call. The tests count the calls; the loss itself was not reproduced.

## What went wrong

A simulated memory test failed after these changes, with 37% fewer commits (2,816 against 4,469). The first guess, that
reopening new page files was slow, was wrong: handing them to the cache open changed nothing. An edit had dropped the
materializer's poll for the indexer (journal/decisions/overloaded_node.md), and restoring it fixed the test.

## Space that vanishes at once

The random fault that fills a disk allowed the node to exit, and so could not show whether it did. Without that allowance,
and with a disk that refuses overwrites, renames and removals as a copy-on-write file system does, two kinds of exit remained:
the removal of an unfinished page file, and a start (formatting, retiring files, rewriting the last WAL group). These, and the
rename of a recycled WAL file, now wait for space. A failed sync of the directory still ends the process, as its retry proves nothing.

Seed 3002066 then found a third: a clean stop while the WAL waited for space ended with an error. That write is now abandoned.
