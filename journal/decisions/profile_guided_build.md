# A profile-guided build

**Choice:** the build trains on a simulated server, and compiles about 60 sources again with that profile and link-time optimization. Only `hexad` links those objects.

**Problem.** The session threads take over half of the writer's time in [the main job](where_the_time_goes.md). Beside the descents, their profile is flat: about 200 functions, none above 2%.

**Method.** One session thread served the Zipf ledger with deletes, on 700 connections through a proxy, with a million accounts. The machine was busy (load average 180), and one binary varied by a fifth
with the rate that it reached. So three clusters ran at once, with their session threads on one core. The figure is that thread's CPU time for each row change, of which the kernel has a quarter.

| Build | µs, in three runs |
|---|---|
| `-O2` (09a20cf6) | 3.24; 3.42; 3.54 |
| With the profile and link-time optimization | 2.88; 2.94; 3.10 |
| And with the two fixes below | 2.80; 2.84; 3.01 |

On a later commit, without the flattening described below, it was 3.01; 3.14; 3.15 against 2.53; 2.66; 2.74. On separate machines the session threads took 2.6 µs at 1,250,000 row changes/s, against 4.2 at 888,000 before.
That includes other changes, and other hosts.

- With a profile of the sizes, GCC 12 inlines `memcpy` as `rep movsq`. `-mstringop-strategy=libcall` prevents that.
- It inlined two functions with buffers of 8 KiB into `ApplyRedoInvertibly`, whose other variables then missed the cache on every fiber's stack. A cell that grows now needs no buffer unless its page is compacted.

## Options

| Option | Verdict |
|---|---|
| Link-time optimization of seven whole layers, at `-O3` with higher inlining limits, or instrumented | Stopped: both links were still in the serial analysis after six minutes. Every test program would pay for a link too, or every object be compiled twice |
| A profile in the repository | It is outdated by the first edit of a function, and cannot be reviewed |
| Training on a local cluster | The build would need etcd and free ports, and a slow machine would record another profile |
| **The hot sources only, trained in the simulator** | Chosen. The libraries, the tests and their entries in the compiler cache are unchanged. The build takes about 11 more minutes of CPU, and the training 2.4 s |

The sources are those with 0.15% or more of a session thread's profile that the simulator runs, and those of a cache miss. The linker prefers their objects to the libraries' members.

By default GCC optimizes for size whatever the training ran rarely or never, which would slow other workloads. Three options turn that off. The training also has
statements without pipelining or preparation, text parameters, scans, joins, `COPY`, large commits, indexes and cache misses.

## What went wrong

- `[[gnu::flatten]]` follows calls across files at link time. `AnnounceBatch` grew to 82 kB, and with eight more sources its compilation had not ended after two minutes. That probably
  also stalled the first trials. `HEXAD_FLATTEN` is empty in these objects.
- mold 1.10 reported duplicate symbols, so this link uses GNU ld.
- The id of a local function depends on the object's path. `-dumpdir` and `-dumpbase` give both compilations one name. ccache is off for them.

## Other statements

The session thread's CPU time in ms, on two clusters side by side, with a table of 200,000 rows of four types. Each is the median of five runs, whose ranges were up to 50% wide. None is slower beyond that.

| | `COPY` | `UPDATE` of half | `CREATE INDEX` | Five filtered scans | `SELECT *` | Sort | Join | `DELETE` of a quarter | 4,000 unprepared reads |
|---|---|---|---|---|---|---|---|---|---|
| Without the profile | 182 | 83 | 62 | 233 | 130 | 58 | 192 | 86 | 260 |
| With it | 178 | 74 | 59 | 237 | 112 | 60 | 195 | 85 | 259 |

## What stands in the way

- The descents are a fifth of a session thread, and wait for memory. [Larger batches](batch_descents.md#what-failed) did not help.
- The training has no real volume, so the log's loops (0.5 cores of the writer) and the storage nodes have no profile. The simulated cluster could give them one, for about twice the build time.
