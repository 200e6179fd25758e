# A repair that waits for space blocks the urgent move of its site

**Found by** an independent, model-run test of the space rules for learners.

**Symptom.** Sites a and b each have a low voter, and site a's other voter is dead. Site a's spare node has space for an urgent move (9/8
reserves) but not for a repair (11/8). No copy is placed, and INSERT gets 53100.

**Cause.** `PlanFullCopies` relocates a voter only if the site has no unplaced copy.

**Fix.** None. By reading, placing the learner anyway would replace the dead voter, and two low voters would still refuse writes. Replacing
the live one instead would keep the segment at five copies. Neither was built. Freeing space or adding a node ends the refusals.

**Test.** The script of this name, which is expected to fail.
