# One slow source delayed every repair

**Found by** an independent, model-run test of the core.

**Symptom.** With one node limited to 1 Mbit/s, repairing segments of 7 MB took 48 s. With that node paused, it took 3 s.

**Cause.** A transfer waited for each stripe for as long as its bytes arrived, and chunks came from the first peer that had them.

**Fix.** A stripe that takes 16 times as long as another source's is fetched again from the others. That peer, or one whose chunks take over
3 s, is asked last for 30 s. The comparison is relative, so a slow link of the receiver abandons nothing. No commit is at risk: the base
still rises only with every stripe.

**Test.** The script of this name, which failed before.

**Cost.** An abandoned reply still crosses its link.
