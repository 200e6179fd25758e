# On low disks, dropping a small table freed nothing

**Found by** an independent, model-run test of the storage node.

**Symptom.** Writes were refused for lack of 8 MiB. Dropping a table of 20 MB, a twentieth of the data, changed nothing.

**Cause.** Even a low node tolerated dead images up to 1/16 of its live ones. That grows with the node and not with the reserve: at 400 GB it is 25 GB.

**Fix.** A reclaiming node also keeps no more dead images than it has free space above the reserve, or 1/64 of the reserve if that is more.
So it cleans before it becomes low, and a low node keeps an eighth of the margin that ends its level. Each step takes a file that has dead
images, so cleaning ends on a disk that is full of live pages. A minimum gain for each file was rejected: evenly spread deletions
would then never free their space, while writes stay refused.

**Tests.** `LowSpaceTest.FreeingASmallShareOfThePagesEndsTheLowLevel` failed without the new limit. Its first version passed without it,
so it now sets a ratio that stands for a large node. `CleaningEndsOnADiskThatIsFullOfLivePages` guards against endless cleaning.
In the original script, writes resumed about a second after the drop.

**Cost.** Within two reserves of a full disk, updates cause more cleaning than before; this was not measured. No format or message changed.
