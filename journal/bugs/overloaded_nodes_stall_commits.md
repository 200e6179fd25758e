# The end of a snapshot overloaded all nodes, and writes were refused

**Found by** simulator seed 21017081.

**Symptom.** Without any current fault, no commit completed for four silence timeouts, and writes got 57P03.

**Cause.** A snapshot had held many times `redo_memory`. When it expired, that redo became materializable on all six nodes at once. An
overloaded node discarded every chunk until its backlog was under `redo_memory` again. The bases rose steadily, but that took over 2 s.

**Fix.** Once VDL has stood still for 0.5 s, an overloaded node admits a quarter as much redo as it has materialized, from the writer or from
peers. A frame that exceeds the allowance is charged against later ones. So the backlog still shrinks, which
[admitting every chunk](../decisions/overloaded_node.md) would not ensure. Admitted chunks take the ordinary path, so no rule of the protocol changes.

**Tests.** HeldBacklogTest.CommitsCompleteWhileAllNodesMaterializeIt and the seed. Both failed before.

**Cost.** Such an overload lasts up to a third longer. Commits are still slow meanwhile: they complete in bursts, over 0.5 s apart. A
commit that is much larger than the allowance still delays those after it.
