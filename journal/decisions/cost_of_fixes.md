# What the fixes of 0.2.1 cost

Each `bug_*.md` gives the cost of its own fix. This compares them together with 6d5c0c9.

**Method.** `scripts/bench capacity cache --no-peer --duration 6`, on one otherwise idle machine with 32 AMD EPYC cores.
The two commits ran alternately, three times each. Figures are row changes a second, one for each run.

| Scenario | 6d5c0c9 | fefa5da |
|---|---|---|
| Capacity | 691,000; 711,000; 751,000 | 697,000; 733,000; 705,000 |
| 256 connections, pipelines of 8 | 1,150,000; 1,190,000; 1,320,000 | 1,120,000; 1,280,000; 1,270,000 |
| Without reads | 888,000; 904,000; 1,560,000 | 1,160,000; 1,090,000; 1,060,000 |
| Data ten times the cache | 311,000; 314,000; 320,000 | 316,000; 304,000; 324,000 |

The writer took 11 µs of CPU for each row on both. Every median of fefa5da is within the range of 6d5c0c9, so these short runs show
no cost. They could not show one of a few percent.

48c6506 also validates each commit's redo, loads the catalog in parts and is compiled with `-fPIC`. In the same comparison, the host took
up to 22 of the 32 cores during two of the three rounds. Those figures, marked with an asterisk, say nothing about either commit.

| Scenario | 6d5c0c9 | 48c6506 |
|---|---|---|
| Capacity | 656,000; 127,000\*; 733,000 | 106,000\*; 141,000\*; 718,000 |
| 256 connections, pipelines of 8 | 1,130,000; 168,000\*; 1,270,000 | 266,000\*; 278,000\*; 1,280,000 |
| Without reads | 868,000; 396,000\*; 1,220,000 | 329,000\*; 1,150,000; 1,410,000 |
| Data ten times the cache | 27,000\*; 50,000\*; 323,000 | 24,000\*; 314,000; 305,000 |

28a5a58 also counts more of a session's memory. The host took one to three cores during the runs with an asterisk.

| Scenario | 6d5c0c9 | 28a5a58 |
|---|---|---|
| Capacity | 689,000; 730,000; 583,000\* | 758,000; 720,000; 667,000 |
| 256 connections, pipelines of 8 | 1,190,000; 1,330,000; 1,100,000\* | 1,230,000; 1,230,000; 983,000\* |
| Without reads | 1,550,000; 1,530,000; 1,280,000 | 1,440,000; 1,510,000; 1,410,000 |
| Data ten times the cache | 328,000; 320,000; 305,000 | 310,000; 258,000\*; 307,000 |

Every median rate is within the range of 6d5c0c9. The writer's median CPU for each row is unchanged at capacity, but 9 to 10% higher
elsewhere: 7.3 against 6.7 µs with pipelines, and 32 against 29 µs with data ten times the cache.

5f0e08f also takes a mutex for each receive and each request, to order cancellations. The host took under two cores in every run.

| Scenario | 6d5c0c9 | 5f0e08f |
|---|---|---|
| Capacity | 674,000; 736,000; 743,000 | 741,000; 734,000; 712,000 |
| 256 connections, pipelines of 8 | 1,130,000; 1,240,000; 1,260,000 | 1,250,000; 1,230,000; 1,090,000 |
| Without reads | 1,330,000; 1,440,000; 1,450,000 | 1,450,000; 1,430,000; 1,450,000 |
| Data ten times the cache | 314,000; 322,000; 311,000 | 315,000; 312,000; 305,000 |

Every median rate is within 1% of that of 6d5c0c9. The writer's median CPU for each row is unchanged at capacity, and 3 to 5% higher elsewhere.

a075e61 also charges unnamed statements, tracks more of each cancellation, and reports the disk space of held redo. The host took under one core in every run.

| Scenario | 6d5c0c9 | a075e61 |
|---|---|---|
| Capacity | 692,000; 743,000; 757,000 | 669,000; 709,000; 677,000 |
| 256 connections, pipelines of 8 | 1,170,000; 1,250,000; 1,380,000 | 1,230,000; 1,220,000; 1,210,000 |
| Without reads | 999,000; 1,470,000; 1,400,000 | 1,180,000; 1,140,000; 840,000 |
| Data ten times the cache | 326,000; 309,000; 327,000 | 303,000; 296,000; 312,000 |

The median rates are 9%, 2%, 19% and 7% lower, although the ranges overlap in every row. The writer's median CPU for each row is 4 to 9% higher.
Which fix causes that was not measured.

de24d04 changes no code on the commit or read path since a075e61. The host took one to four cores in the runs with an asterisk, so only the second round is undisturbed.

| Scenario | 6d5c0c9 | de24d04 |
|---|---|---|
| Capacity | 463,000\*; 680,000; 718,000 | 619,000; 673,000; 476,000\* |
| 256 connections, pipelines of 8 | 879,000\*; 1,160,000; 1,080,000\* | 943,000; 1,110,000; 876,000\* |
| Without reads | 1,370,000; 1,290,000; 1,200,000 | 1,120,000; 1,330,000; 1,110,000\* |
| Data ten times the cache | 309,000; 305,000; 261,000\* | 314,000; 297,000; 254,000\* |

In that round the rates were 1%, 4% and 3% lower, and 3% higher without reads. The writer's CPU for each row was 3 to 10% higher. With pipelines, at over
850,000 row changes/s, the replica lag's p99 in the worst second was 147 to 345 ms, against 31 to 153 ms. Which fix causes that was not measured.
