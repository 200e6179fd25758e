# One lost block write removed acknowledged commits from all six copies

**Found by** an independent, model-run test of the storage node.

**Symptom.** One block of one node's newest page file was given the contents of a deleted file's block, as if the file
system had reused it and the disk had dropped the write. A restarted writer read a balance of 1003 instead of 1006 from that
node, and added 100. Seconds later all six copies held 1103, and `hexad verify` passed.

**Cause.** Two mistakes.

1. An image was accepted if it had a valid checksum and the right page index. The file's index has each image's LSN, but the
   node kept only the highest LSN of each 16 pages.
2. The writer's next record applied only to the stale version, so the five correct copies marked the page invalid. Repair
   preferred any valid image to any number of invalid ones, and copied the wrong page to all of them.

**Fix.** The page table keeps a 32-bit hash of each image's LSN and invalid flag, taken from the index, which the manifest's
checksum covers. `ImageLocation::IsExpectedImage` compares it. Every read of a stored image passes through that function:
single and batched reads, cell reads, materialization, cleaning, both requests of peers, the scrubber and `verify`. The hash is
captured with the file and offset, as a job may replace the page during the read. A mismatch is a damaged page, which a peer repairs.

Once any copy's page is known to be invalid, repair asks all peers, and takes a valid image only if more full voters have one
than have an invalid one. After a tie it changes nothing. This matters while a node of 0.2.0 still runs beside newer ones.

| Option | Verdict |
|---|---|
| Seed each image's checksum with its copy, file and offset | Rejected. A format change that protects no existing file, and needs a new checksum wherever an image moves |
| Keep the whole LSN | Rejected. Twice the memory. The CRC tells apart any two LSNs that differ only in their low 32 bits, and misses one other pair in 2^32 |
| Store each image's checksum in the index | Rejected. A format change |

The last would also detect a block of *another volume* that has the same segment, page index, LSN and offset. This fix does not.

**Tests.** `damaged_files_test.cc` has one test for each path (`StaleImage...`, `...DoesNotBuildOnAStaleImage`,
`...DoesNotCopyAStaleImage`, `ScrubberRepairsAStaleImage`), and `PageThatIsValidOnOneCopyDoesNotReplaceTheOthers`. All seven failed with the comparison and
the majority removed. `test_upgrade.py` reads every page of directories that 0.1.0 and 0.2.0 wrote, and finds none damaged.

**Cost.** 4 bytes of memory for each stored page: 200 MB for 400 GB of uncompressed pages. One CRC of 8 bytes and one more cache
miss for each image that is read from the disk; the time was not measured. A page that is invalid on one copy is repaired only
while two other full voters answer. No format or message changed.
