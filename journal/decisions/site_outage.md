# A site down while nodes stall

## Problem

With a site down, a segment has four copies left and needs all four. VCL is global, so one stalled node among 400 blocks
every commit. The target is commits blocked for under 0.1% of the time, from 60 s after the loss of a site, with on
average one node in 600 stalled for 0.1 to 20 s.

## Method

All figures are simulated, with the production storage node, controller and volume at their default options:

    hexad_site_outage [--seed N] [--extra-voters N] [--full-copies] [--no-controllers]

It runs 600 nodes and 4,000 segments for 20 s, powers off a site, waits 60 s, and measures 600 s. Stalls arrive
independently, about 60 in a run, and are the same for every configuration of a seed. A stall pauses the whole process.
Ten commits a second each write every segment that has a voter on a stalled or just resumed node. That stands for full
load, which writes every segment within milliseconds. A commit that takes over 50 ms, refusals included, counts as
blocked for its whole duration; an unaffected one takes 2 ms. A run costs 4 to 17 minutes of CPU and up to 11 GB.

## Results

| Voters in the surviving sites | Flags | Seed | Blocked, first 60 s | Blocked, next 600 s | Longest commit then |
|---|---|---|---|---|---|
| 2+2, no repair | `--no-controllers` | 1 | 54.8% | 54.3% | 19.7 s |
| 2+2, with repair | `--extra-voters 0` | 1 | 18.5% | 19.7% | 10.9 s |
| 3+3, full copies | `--full-copies --extra-voters 1` | 1 | 8.1% | 5.0% | 7.0 s |
| 4+4, full copies | `--full-copies` | 1 | 8.2% | 0% | 2 ms |
| 4+4, two of them log-only (default) | | 1 | 9.0% | 0% | 2 ms |
| The same | | 2 | 7.5% | 0.32% | 1.2 s |

With three sites, no commit was blocked in any run's first 20 s.

The segments are nearly empty, which flatters two rows. "With repair" rebuilds a stalled node's copies within seconds,
whereas 10 GiB segments would outlast the stall, so "no repair" is the real baseline. And full extra copies are ready as
fast as log-only ones here, whereas 4+4 would copy the 40 TB volume four times: over an hour at 100 MB/s for each of 400
nodes (extrapolated), and the baseline applies meanwhile.

Seed 2 misses the target, with 1.9 s blocked. Replaying its stalls against its placement shows two moments at which
three of one segment's four voters in a site were stalled together, for 0.2 s and 0.8 s. The remaining 0.5 s or so of
each is presumably the resumed node catching up.

600 s is too short to measure events this rare. So I took that run's placement, in which 1.2% of a site's triples of
nodes share a segment, and drew 70 days of stalls against it, adding 0.5 s to each overlap. That model gives **0.018%**
blocked: one event in seven hours, of 4.5 s on average. One window of 600 s in 40 exceeds 0.1%. Two events in one
window, as in seed 2, should be far rarer than that; I found no mechanism other than chance.

### 32 seeds

On commit 5826ba2, with the default voters, seeds 1 to 31 and 101 ran for 600 s each. 31 had no blocked commit. Seed 26
had one, of 5.0 s, while five nodes, three of them in one site, were stalled or had just resumed.
That is **0.026%** of the 19,200 s. One event cannot
give a precise rate, but it agrees with the model's 0.025%. The first 60 s were blocked for 0 to 9.6% (mean 4.2%). An
earlier, interrupted run of 127 seeds had a mean of 4.9% for that minute, and a worst case of 28%.

With real processes, commit 6b0815d had 0.06% over 612 s. That is three
gaps of about 120 ms, all within 100 s of the cut. Its stalls never overlap, so it does not test the rare case above.

## Choice

Two log-only voters in each surviving site. One extra voter is not enough, since two stalled nodes of a site usually
share a segment. Full copies give the same availability only after hours, and need twice the space in the
surviving sites. docs/protocol.md has the safety argument, and journal/decisions/membership_and_repair.md the costs.

## Log-only voters bypassed backpressure

A busy random seed did not converge: its four log-only voters completed every quorum by themselves. Only full copies
delay acknowledgements when materialization is behind, so the writer never slowed. After 30 s all six full copies were
about 2,000 records behind, and the log-only voters could not be removed.

| Full copies required in each quorum | Assessment |
|---|---|
| None | The defect above |
| Two | Chosen. It blocks only if three of a segment's four full copies stall together: about 0.007% of the time (calculated) |
| Three | Blocks whenever two of them stall: about 6% (calculated) |
| None, with log-only copies discarding chunks when they hold too many | They would fetch the same chunks by gossip. Not built |

With two, the other two full copies can still lag while the load lasts, as two of six can with every site up. The table
of results predates this rule, and the model's 0.018% does not include it. With the rule, seed 1 was blocked for 9.1% of
the first 60 s and 0% of the next 400 s.
