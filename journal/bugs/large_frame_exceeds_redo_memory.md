# One frame of chunks could exceed a storage node's `redo_memory`

**Found by** seed 54003505 on e6774ce8, one of 10,000: "b2 holds 474480 bytes of redo in memory", with a `redo_memory` of 64 KiB. No data was at risk.

**Cause.** `ChunkLog::AppendChunks` checked the memory once for each frame, and then indexed all of its chunks. The node had lagged, and received 393 chunks at once from its
distributor: 194 KB encoded, and 474 KB as records. A distributor's frames are about 1 MiB, so the excess matters only with a small `redo_memory`, or very compressible redo.
The check was the same in 6249e1ec.

**Fix.** The memory is checked for each chunk, with a running total. The remaining chunks are in the WAL, and `ChunkIndexer` reads them when there is memory.

**Test.** `StorageNodeTest.IndexesOnlyThePartOfAFrameThatFitsInMemory`.
