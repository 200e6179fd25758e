# What the fixes of 0.4.0 cost

Commit f459dd9e against c19c3e76, both built with a profile, on 32 AMD EPYC cores with nothing else running. Each figure is the median and the range of
four alternating runs of `scripts/bench capacity foreign-key --no-peer --duration 5`.

| Row changes/s | c19c3e76 | f459dd9e | Ratio | Writer's CPU for each, ratio |
|---|---|---|---|---|
| Capacity | 766k (609k to 795k) | 772k (737k to 808k) | 1.01 | 0.99 |
| Capacity, 256 x 8 | 1,405k (1,230k to 1,480k) | 1,380k (1,150k to 1,470k) | 0.98 | 1.02 |
| The same without reads | 1,500k (811k to 1,900k) | 1,490k (1,010k to 1,850k) | 0.99 | 1.02 |
| Zipf ledger, no foreign key | 854k (834k to 855k) | 846k (838k to 853k) | 0.99 | 1.02 |
| With a foreign key | 871k (842k to 884k) | 860k (853k to 867k) | 0.99 | 1.06 |

Every median lies within the older commit's range. The run without reads is too noisy to compare. With a foreign key the writer's CPU has probably risen:
three of the four older runs took 8.3 to 8.8 us, and all newer ones 9.0 to 9.4 us.

Commit 83463237, in three alternating runs of `scripts/bench failover index --no-peer --duration 5 --scale 0.3`:

| ms | c19c3e76 | 83463237 |
|---|---|---|
| The pause of a switchover | 199 (190 to 209) | 202 (198 to 233) |
| The pause of a killed writer | 133 (91 to 136) | 132 (126 to 132) |
| p99 around it. A failover has one more round | 117 (92 to 151) | 158 (150 to 201) |
| The pause of a killed site, which is too noisy to compare | 132 (132 to 748) | 188 (146 to 632) |

A concurrent index build of 3,000,000 rows took 1.2 s on both, with 7% more CPU time on the storage nodes.

Each bug's entry has its costs in availability and format.

## Instructions for each transaction

Counted by callgrind in the session thread of a local cluster's writer, without TLS, polling and timers. All three builds are without a profile, which alone removes 10 to 12%.
Each figure is one run of about 400 transactions on one or two connections, except for 150 of sysbench and 17 sweeps. The second column of ratios has [the next round's changes](resumed_transactions.md).

| Workload | c19c3e76 | 83463237, ratio | 73b8a86f, ratio |
|---|---|---|---|
| Zipf ledger, pipelined | 142,200 | 0.998 | 0.977 |
| The same with a foreign key | 163,900 | 1.004 | 0.980 |
| `withdrawals` | 108,600 | 1.018 | 1.016 |
| `documents` | 99,200 | 1.010 | 1.007 |
| `queues` | 112,700 | 1.011 | 1.013 |
| `statements` | 128,900 | 1.011 | 1.015 |
| `sweeps`, online part | 63,800 | 1.006 | 1.010 |
| `indexes` | 91,700 | 1.009 | 1.014 |
| A point read, prepared | 22,800 | 1.018 | 1.009 |
| The same, as a simple query | 42,900 | 1.018 | 1.012 |
| The same, unnamed | 30,400 | 1.009 | 1.000 |
| A lone `UPDATE` with its commit | 21,700 | 1.010 | 1.019 |
| `sweeps`, 1,000 rows | 4,494,700 | 1.002 | 1.015 |
| sysbench `oltp_read_write` | 1,259,400 | 1.021 | 1.026 |
| `payments` | 187,900 | 1.009 | 1.018 |
| `orders` | 280,400 | 1.016 | 1.026 |
| `cards` | 242,600 | 1.012 | 1.025 |

No workload has risen by 5%. A foreign key added 21,698 instructions to a ledger transaction at c19c3e76, and 22,625 at 83463237. It adds 21,696 since its check
of a written row no longer reorders the values, looks the foreign key up twice, or hashes the row. So instructions explain under 1% of the 6% above. The rest is noise or cache misses, and has not been timed again.

Valgrind does not support the `clone` call of the server's memory holder, so a preloaded library made that call fail.
