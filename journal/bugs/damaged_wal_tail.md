# `declare-lost` lost a commit that was in damaged last WAL groups

**Found by** a simulated test of the manual's claims, and a model-run review that showed the evidence to be on the disks.

**Symptom.** Site b missed a commit, power failed everywhere, one byte of the last WAL group was wrong on both nodes of site a,
and site c was declared lost. The volume opened without the commit, and without a warning.

**Cause.** A start dropped a damaged last group as a torn write, and overwrote it. With two lost copies a read quorum tolerates
only one old copy, and nothing reported the second.

**Fix.** The replay looks for a group after the last intact one, and the manifest records `has_damaged_tail` before any file changes.
Unverified copies report it. `QuorumRule::IsTrustedReadQuorum` then requires that the missing and the damaged copies hold no write quorum.

| Question | Options | Choice |
|---|---|---|
| Where is the rule? | In recovery, or in the quorum | The quorum. Otherwise the controller replaces the lost voters first, and recovery sees no loss |
| When does it apply? | Always; after `declare-lost`; whenever a copy is lost | After `declare-lost`, or with two lost copies. A torn write looks the same, so "always" blocks an ordinary power loss, and "one lost copy" blocks it after one disk replacement. "Only `declare-lost`" is undone by a start on an empty disk, which clears the declaration |
| What is evidence? | A header with its own position | Also one that names the WAL's end as its predecessor, and any non-zero bytes in a file that was not recycled. Zeros are not. For recycled files, see below |
| How is it accepted? | A flag that recovery and the controller both read; or the node drops its evidence | The node does, within 10 s of a flag in its etcd record that its next registration clears. So a consent never covers later damage |

**Cost.** A power loss that tears writes on two nodes of a segment, together with the loss of a site, now needs an operator although no commit is lost.

**Tests.** `damaged_tail_test.cc`: the first four tests fail without the rule. `HideCommitsBehindOldDisks` declares the holders lost in random seeds, and the
promise check has `declare_site_lost_with_damaged_tails`.

**False evidence, found later.** One promise check stayed closed after a power loss and a lost site, because two nodes reported damaged tails. The first guess was that the kill had torn their writes, and
the check was changed to accept the loss. A review rejected that: after clean stops, 6 of 126 disks reported damage too. A file counted as recycled only if an old header followed the WAL's end, so an end
inside its last old group looked like a destroyed header. Recycling now writes an old header into the file's last block, and the check is as it was. Ignoring such bytes instead would have missed real damage.
A file that an earlier release recycled can still give the false report. The test is `WalTest.EndInsideARecycledFilesLastOldGroupIsNoDamage`.

**Two more points, from a review of that change.** The marker named the previous file. If one power loss undid the rename and a second followed the next one, the file had the marker's own number, which is
false evidence. It now names file 0. And a last group whose header was destroyed looked like a recycled file's old bytes, so that damage went unreported.

| Option | Verdict |
|---|---|
| Zero a recycled file, or one block after each group | Writes every byte twice, or doubles a small group |
| Repeat the header at the group's end | Lost with a group of one block |
| **Each group's padding holds a checksum of the first 32 bytes that the next block had** | Chosen. No further write, 0.1% of the WAL in memory, and earlier releases ignore it |

A file that an earlier process released is read once when it is recycled. No group precedes a file's first block, which must hold zeros or an old header. Still undetected: a lost write, and a destroyed header after one of
the 0.1% of groups that have under four bytes of padding. The tests are `DetectsALastGroupWithoutItsHeaderInARecycledFile` and `MarkerOfARecycledFileIsNoDamageUnderAnyNumber`.
