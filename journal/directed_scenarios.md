# Directed scenarios for the last designs

An independent, model-run tester read each design since 09a20cf6 for its assumptions, and tried to break them. None lost a commit.

| Assumption | Scenario | Result |
|---|---|---|
| A replica retains only batches that every cut keeps | The log disks are restored to before a commit that the successor holds. A replica sleeps through an accepted loss and then recovers, with and without automatic restarts | Holds: `RetainedLogTest` |
| A retained or prefetched log continues the log copies', and copies fill the holes that are not resent | Four failovers while a site is down and a node is stalled, to replicas that were paused, restarted or cut off, or had prefetched uncommitted batches. The site then returns while another node is down | Holds in 1,470 seeds of `SurvivesFailoversToLaggingAndRestartedReplicas`, and in eight failovers of real processes |
| Only failed successors double `writer_timeout` | Six failovers without a commit | Holds: `IdleSuccessorsDoNotLengthenTheWriterTimeout` |
| A two-key frame stays equal to its leaf | Eight clients insert, resize, delete and roll back interleaved keys in pipelines, with a 4 MiB cache and old snapshots. Each checks every reply against its own model | No difference in 97,000 commits, also through those failovers. No metric shows how many frames had two keys |
| Reply codes, prefetching and WAL padding work across releases | Proxy, servers and nodes change between 09a20cf6 and this code, in both directions, under a verified ledger | Holds, with no report of a damaged WAL |
| Query threads give PostgreSQL's rows | 180 statements: outer joins, enums, cursors, savepoints, deferred locks, equal subqueries, and window sorts in several passes | Holds |
| A view keeps its meaning and its owner's privileges | 158 statements, compared with PostgreSQL | One wrong answer, below |
| An imported snapshot is the exporter's | After the exporter's commit, a schema change, `max_snapshot_age` and a switchover; invalid identifiers | Holds |
| The Unix socket needs the password | An incorrect password, an unknown user, and a socket file left by a killed proxy | Holds |
| A large transaction completes under overload | 20,000 rows beside a saturating ledger | [It took 30 s with a small cache](bugs/large_commit_reloads_its_leaves.md); fixed |

**The wrong answer.** `row_to_json(t)` took its keys from the column aliases of `t`, which PostgreSQL ignores for a relation's row. A view aliases each
later column whose name occurs in its query, so an added `name` got the key `name_1`. The row now has the relation's own names. `view_cases.sql` has both cases.

**A destroyed WAL header after a group without padding** is no bug. The [fault model](../docs/protocol.md#fault-model) counts a damaged last group that nothing shows
as a silently old disk, like a lost write, and tolerates two of those in a segment.

**A direct login that reaches the old writer just as it restarts** loses its connection, and libpq then tries no other host. That happened once, 30 ms after `hexad switchover` had returned.

**Only read, without a new scenario:** the parallel load of indexes and delta files, postponed backup snapshots, the switchover's wait for distribution,
and the prefetching replica as the archiver's source. Two older leads have tests already: `StartRuleTest.InterruptedRejoinNeedsAllOtherLogs` shows that a start then waits for all
other logs, and `KnownIssue.ReplicaNeedsEtcdToReadNewSegment` is open. The new disk levels were not examined.
