# The baseline

The tag `baseline`, commit 08eecb314954, is the first commit that ran the ledger end to end. It has no benchmark suite, so a
later checkout drives it, with that checkout's load generator:

```sh
scripts/bench capacity --binary BASELINE_CHECKOUT/build/release/hexad
```

## First comparison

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

## After the work on session loops, row locks and WAL latency

The same command with `--duration 4`, alternated, on commit 87c2662. The host was busy: the figures in parentheses are the
cores that it withheld, and they differ enough between runs to move a rate by a factor of two.

| Runs 1, 2 and 3 | `baseline` | 87c2662 |
|---|---|---|
| 512 x 1 with reads, thousands/s | 130 (12); 429 (0.1); 450 (0.1) | 375 (6.9); 514 (5.9); 394 (9.0) |
| Its p99, ms | 315; 71; 56 | 36; 21; 28 |
| 256 x 8 with reads, thousands/s | 160 (14); 312 (8.9); 529 (3.1) | 811 (4.0); 1,270 (0.0); 1,040 (3.2) |
| Its p99, ms | 566; 287; 169 | 52; 31; 39 |
| 256 x 8 without reads, thousands/s | 467 (9.6); 788 (5.8); 1,150 (1.0) | 1,330 (1.0); 1,440 (0.1); 1,210 (2.9) |
| Its p99, ms | 193; 99; 69 | 29; 24; 29 |

The pairs with equal steal are the fair ones: 1,040 against 529 with reads, and 1,330 against 1,150 without. p99 is lower in
every run. The first row shows no gain in throughput, but its runs of the later commit had far more steal.
