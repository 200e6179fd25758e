# A node that filled before the others stayed full after the data was dropped

**Found by** an independent, model-run test of the storage node.

**Symptom.** One node's 200 MiB disk filled during a load of 300 MB. After `DROP TABLE` its peers shrank to 3 MiB, and it stayed exhausted and behind.

**Cause.** Only the drop's redo or the emptied pages could free its space, and an exhausted node takes neither. A page transfer goes in page
order, and stores the pages that have grown too.

| Option | Verdict |
|---|---|
| Fail the copy, and rebuild it in place | Rejected. It deletes an intact voter, which needs a proof about the others, and the controller |
| Fetch only the images that have shrunk | Chosen |

**Fix.** `PageShrinker` runs on an exhausted node, and for a learner on a low one. It asks the peer with the highest base for the images of at most
2 KiB that have changed since the copy's base, and stores those that are at most half the size of its own. Each commit takes a quarter of the space that is
left for cleaning, which then frees the old images. Once there is space, the copy catches up as usual.

**Why no commit is at risk.** It changes neither the base nor the chain, so the copy acknowledges nothing new, and the skipped pages are
fetched later (I7). The source's base is at least the copy's, so each image includes every record up to that base, and the node adopts the source's
minimum read point first (I5). That is the state that an interrupted transfer leaves. Such a transfer starts over, as a new image may be older than its target.

**Test.** `LowSpaceTest.ExhaustedNodeFreesThePagesThatItsPeersHaveFreed` failed without it. It also checks the pages that changed and were not freed. In the
original script the node was healthy, with 3 MiB of pages, 5 s after the drop.

**Cost.** An exhausted node compares each copy with its peers once a second, and scans a peer's page table whenever that peer's base has risen. Pages that
shrank to more than 2 KiB free nothing. `FetchPagesRequest` has a new optional field; a source of 0.2.0 ignores it and sends all changed images, which the node filters.
