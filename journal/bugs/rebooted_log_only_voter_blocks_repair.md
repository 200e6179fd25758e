# A rebooted log-only voter blocked repair and writes

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** With a site and a node down, a log-only voter rebooted behind its peers' retained log. It stayed
unverified, so no repair had a trusted read quorum, and writes were refused under a live writer.

**Cause.** Such a copy needs a new base, and a base was derived only from four full copies that reply.

**Fix.** In a gossip round, a log-only copy also takes the highest base of another complete log-only voter, if that is
beyond its own chain, and then fetches the chunks above it. That also ends the documented wait with both log-only voters
of a site behind.

**Why no commit is at risk.** The other voter's base was shown to be at or below VDL and on a write quorum of full
copies, and membership changes keep that true. So the meaning of a log-only SCL is unchanged. The copy takes the base
and its record count, never the SCL, only within one volume epoch (I8) and at or below the VDL that it has heard, and
makes it durable before it reports it. It is still verified only at the writer's target (I6).

**Tests.** Both tests of `LogOnlyBaseTest`, which failed before the fix. The first ends with a recovery, which checks
the record counts.

**Cost.** None in messages or formats. If every log-only voter of a segment is behind the retained log, one of them
[leaves](../decisions/replacement_planner.md#log-only-voters-that-cannot-catch-up) instead.
