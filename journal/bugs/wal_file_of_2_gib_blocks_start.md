# A WAL file of 2 GiB ended its node, and then every start

**Found by** an independent, model-run test of the storage node.

**Symptom.** Another program took all free inodes. The node's WAL file grew to 2 GiB, and the node exited. It exited at each later
start too, although there were inodes again.

**Cause.** While the next file could not be created, the current one grew without backpressure, up to a fatal limit. A start appends its run id
before it has prepared a next file, and so met the same limit.

**Fix.** The WAL is *full* once the current file exceeds twice `max_wal_file_bytes` while the creation of the next one has been refused,
or 1 GiB while that is only slow. The node is then exhausted: it discards the writer's chunks without acknowledging them, and fetches none.
Epochs, cuts and run ids are still logged, so fences complete. The fatal limit is now 3 GiB, so a file that 0.2.0 left takes
the start's few entries. An oversized file is deleted and not recycled.

**Tests.** `WalTest.AppendsToAFileOfOver2GibUntilTheNextIsReady` failed with the old limit. `IsFullOnceItHasOutgrownAFileWhoseSuccessorWasRefused` tests the
new state. In the original script the largest file had 134,488,064 bytes, and the node never exited.

**Cost.** A node without inodes stops acknowledging after 128 MiB instead of exiting after 2 GiB. On a file system that reports no size, a node has
no space levels, and the backpressure does not reach the writer. A start still reads one whole WAL file into memory. No format or message changed.
