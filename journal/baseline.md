# The baseline

The tag `baseline`, commit 08eecb314954, is the first commit that ran the ledger end to end. It has no benchmark suite, so a
later checkout drives it, with that checkout's load generator:

```sh
scripts/bench capacity --binary BASELINE_CHECKOUT/build/release/hexad
```

The machine is the one in [docs/performance.md](../docs/performance.md). The two commits alternated. Each run measures 5 s
of the Zipf ledger in a closed loop, with five replicas serving 10,000 reads/s each, so no figure is sustained.

| Runs 1, 2 and 3 | `baseline` | e14dc97 |
|---|---|---|
| Row changes/s | 618,000; 471,000; 501,000 | 590,000; 461,000; 364,000 |
| p50, ms | 7.0; 9.0; 8.5 | 8.4; 10; 13 |
| p99, ms | 33; 50; 43 | 18; 31; 45 |
| p99.9, ms | 65; 90; 83 | 23; 45; 69 |
| Longest pause, ms | 15; 8.1; 6.6 | 11; 6.2; 6.0 |
| Writer CPU per row change, µs | 13; 14; 13 | 11; 12; 13 |
| Replicas' CPU, µs | 9.1; 12; 11 | 10; 13; 16 |
| Storage CPU, µs | 5.1; 6.2; 5.9 | 5.7; 4.6; 5.4 |
| Redo bytes per row change per copy | 65; 66; 66 | 64; 66; 66 |

The later commit shows no gain in throughput: it was slower in each pair, and its median is 8% lower, although the ranges
overlap. Its median p99 is lower, and so is the writer's CPU time in two pairs. The cause of the spread was not found. The
other scenarios were not measured on the baseline.
