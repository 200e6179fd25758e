# The redo format

## Problem

Every byte of redo goes to six copies and five replicas. The budget is 80 bytes per row change on the ledger and 100
with random memos, including about 7 bytes of framing per record. An entry's cell is about 72 bytes, and a little over
half of the changes are inserts, so splits and bookkeeping have little room.

## Operations on bytes or on cells

With only "write" and "move", an insert is a slot move, a slot write, a header write and the cell: by count, about 20
bytes over the cell. Compacting a page would log the whole page. Not built.

Instead `ApplyRedo` knows a slotted page of opaque cells. An insert is a code, an index and a size: 3 bytes in a typical
leaf. Compaction is a deterministic side effect and costs no redo. The storage layer still knows no keys or rows, and
the byte operations remain for other engines.

The same parser yields each operation's inverse, so a before-image is the size of the change plus a 24-byte header, and
replicas derive theirs from the stream.

An update logs the runs of bytes that differ, after aligning the old and new cells at their ends. Overwriting two bytes
far from the cell's stamp costs 11 bytes in all; `SpaceTest.UpdateLogsOnlyTheChangedBytes` bounds it.

## Split points

A split logs the cells that move. For random inserts, moving a fraction p of the page gives a steady-state fill of
H = -p ln p - (1-p) ln(1-p), and p / H moved bytes per inserted byte: 0.72 at a half, 0.52 at a third and 0.44 at a
quarter, with fills of 69%, 64% and 56%.

`ledger_benchmark --threads 1 --sessions 256 --seconds 3`, one run each, in bytes of operations per row change, without
the volume's framing. LZ4 is applied to 8 KiB blocks of operations, so real batches at low load compress less.

| Moved | Zipf | with LZ4 | Random memos | with LZ4 | Uniform | with LZ4 |
|---|---|---|---|---|---|---|
| 1/2 | 66.6 | 36.9 | 66.7 | 65.7 | 71.2 | 38.9 |
| **1/3** | 58.8 | 32.8 | 59.7 | 58.7 | 63.7 | 35.3 |
| 1/4 | 58.4 | 32.9 | 57.4 | 56.4 | 60.7 | 33.8 |

A third takes most of the gain. A quarter would save up to 3 more bytes and, by the formula, use 13% more pages. The
side that moves is the one with the insertion, so the new cell is logged once and later inserts find room. With 1,024
sessions the Zipf figure rises to 64, presumably because more clients interleave in a hot account.

Two cases move almost nothing. An insert at the end of a node starts a new page. An insert just after the node's newest
cell, which the heap's order reveals with no extra state, splits there, and the run then continues at the end of a
node. An ascending run costs under 10 bytes over key and value (`SpaceTest.AscendingRunsMoveAlmostNoCells`).

A "copy from another page" operation would make splits free. It was rejected because a record would then depend on a
page in another segment.

## What else is logged

- **Allocation** flips one bit in a bitmap page, in the same commit: one small record per split. Records per row change
  measured 1.02. Free lists were rejected because taking extents from them needs its own commit and its own recovery.
- **The stamp** adds 2 bytes to an insert and 1 to 5 to an update. It lets REPEATABLE READ see a row that was changed
  back, whatever has been evicted. The alternative, a table of recent writes in memory, grows with the age of the oldest
  snapshot. Not built.
- **Key prefixes** are not compressed in pages. LZ4 removes much of that on the wire. The cache space was not measured.
