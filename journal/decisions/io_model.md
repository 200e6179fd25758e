# I/O model

**Choice:** one epoll loop per thread with stackful fibers, io_uring for files only, and up to 50 µs of adaptive spinning
before a loop sleeps.

The commit path crosses several threads and processes, and must cost little latency and CPU time at each crossing. The
same code must also run on the simulator's single thread, so everything above the loop depends only on `EventLoop`.

All figures come from `runtime_benchmark` (bench/runtime_benchmark.cc) on one 32-core AMD EPYC virtual machine with Linux
7.3, ext4 and one virtio disk. Compilers were running beside it (load average 9 to 42), so the ranges are wide. Unless
stated otherwise, a figure is the median (range) of three alternating runs of 1 s.

## Fibers

`runtime_benchmark fiber`, one run:

| Operation | Time |
|---|---|
| `Yield`: two context switches and a loop iteration | 102 ns |
| `Event::Wait` with a deadline, notified on the same loop | 270 ns |
| Spawn a fiber and wait for it | 336 ns |
| `Sleep(100us)` | p50 144 µs, p99 338 µs |

A fiber per RPC is therefore affordable: a loopback TLS round trip costs at least 21 µs of CPU time.

A guard made with `mprotect` splits the mapping, so the default `vm.max_map_count` of 65,530 allows about 32,000 stacks.
`MADV_GUARD_INSTALL` (Linux 6.13) does not split it, and 100,000 live fibers ran in one process with it. Older kernels get
`mprotect` and its limit.

## Sockets: epoll or io_uring

The guess was that io_uring would win with many connections, because it needs one system call per loop iteration where
epoll needs a `recv` and a `send` per message. Commit c26ee0f implements it, with multishot receives into provided buffers,
batched sends and `IORING_SETUP_DEFER_TASKRUN`. `runtime_benchmark --spin 0 tls`, with CPU time for both ends:

| Load | epoll, round trips/s | CPU µs each | io_uring, round trips/s | CPU µs each |
|---|---|---|---|---|
| 1 connection, 100 B | 7,060 (5,847 to 8,413) | 107 | 8,478 (4,015 to 10,417) | 91 |
| 64 connections, 1,000 B | 82,341 (60,205 to 88,811) | 24 | 70,963 (70,662 to 75,250) | 27 |
| 6 connections, 32 KiB | 29,394 (27,242 to 29,875) | 64 | 24,050 (16,152 to 26,788) | 68 |
| 2 connections, 1 MB | 1,316 (1,303 to 1,372) | 1,383 | 1,262 (1,149 to 1,304) | 1,457 |

With `--spin 50`, io_uring led on one connection, by 41,653 (10,176 to 58,566) to 16,289 (4,864 to 23,645). That run used
the first spinning rule below, where the result depends on whether spinning happens to start; in the runs where it did, p50
was 16 to 17 µs for both.

The guess was wrong: no gain exceeds the noise. The likely reasons, not measured separately, are that the TCP stack and
wake-ups outweigh system call entry, and that io_uring adds a copy out of the provided buffer and a suspension per send.
epoll stays, and it is needed anyway where containers forbid io_uring. A physical network card was not measured.

One loop encrypts and sends 1.3 GB/s. Six copies of 150 MB/s would take about 70% of one loop.

## Spinning before sleep

Waking a sleeping loop is the largest cost here: a cross-loop round trip takes 72 µs with sleeping loops, and 2.4 µs with
spinning ones. `runtime_benchmark --spin N`, p50 in µs, then CPU µs per operation:

| Load | No spinning | 50 µs, first rule | 50 µs, final rule | 200 µs, final rule |
|---|---|---|---|---|
| `wake` | 72 (9 to 89); 58 | 2.4 (1.0 to 2.5); 4.9 | 2.4 (2.4 to 2.8); 5.2 | 2.4 (2.4 to 2.4); 5.4 |
| `tls` | 106 (25 to 147); 88 | 18 (15 to 18); 49 | 17 (17 to 20); 38 | 22 (17 to 24); 47 |
| `--pause 100 tls --connections 4` | 97 (71 to 101); 58 | 73 (63 to 77); 65 | 89 (78 to 92); 73 | 37 (28 to 42); 75 |
| `--pause 100 tls` | 98 (35 to 119); 144 | 138 (34 to 183); 183 | 108 (35 to 129); 157 | 20 (16 to 28); 244 |
| `--pause 500 tls` | 154 (47 to 190); 195 | 151 (48 to 189); 179 | 119 (47 to 177); 159 | 70 (51 to 150); 230 |

The first rule started spinning after several idle periods shorter than the spin limit. It was bistable: two sleeping loops
make each other's idle periods longer than the limit, so often neither started. The final rule allows three times the limit
for a period that was slept through, and penalizes a failed spin fourfold. It raised `tls` from 26,957 (18,877 to 40,568) to
51,606 (37,355 to 55,314) round trips/s, and changed nothing beyond the noise in the other rows.

200 µs saves a further 50 to 90 µs per round trip under sparse load, but keeps both cores busy at a pause of 100 µs. The
default stays at 50 µs, about the CPU cost of one wake-up, because a local cluster has more loops than cores. Spinning is off
with fewer than four cores. The effect on a whole cluster's commit latency was not measured.

A process with two loops and one TLS round trip per second used 0.03% of a core and 16 MB (one run of 8 s).

## Durable writes

`runtime_benchmark disk`: direct writes of 16 KiB, one at a time in each process. The disk has a write-back cache and no FUA.

| Method | 1 process: p50 µs | CPU µs | 12 processes: writes/s | p50 µs | p99 ms | CPU µs |
|---|---|---|---|---|---|---|
| io_uring, `RWF_DSYNC` | 360 (334 to 381) | 79 | 15,122 (11,566 to 17,114) | 561 | 4.4 | 67 |
| io_uring, write then fdatasync | 330 (215 to 340) | 125 | 9,864 (9,013 to 15,437) | 897 | 5.5 | 137 |
| Thread pool, `RWF_DSYNC` | 350 (322 to 504) | 159 | 9,107 (7,155 to 15,798) | 872 | 7.1 | 162 |
| io_uring, `RWF_DSYNC`, extending the file | 479 (475 to 684) | 208 | 5,268 (1,701 to 9,648) | 1,606 | 9.5 | 230 |
| io_uring, fdatasync, extending the file | 510 (483 to 889) | 218 | 5,624 (4,373 to 8,350) | 1,434 | 9.8 | 231 |
| io_uring, `RWF_DSYNC`, 256 KiB | 1,106 (385 to 1,163) | 124 | 4,118 (2,976 to 7,028) | 2,392 | 9.4 | 111 |

`RWF_DSYNC`, the per-write form of `O_DSYNC`, does not lower the latency of a single writer, contrary to the guess. It does
halve the CPU time with twelve, and was faster with twelve in each round. Extending the file costs about three times the CPU
time and twice the p99, so a log should overwrite blocks that were written before.

Two hazards shaped the code. Both come from the interfaces' semantics, and neither was reproduced:

- `RWF_DSYNC` covers only its own range. `WriteDurably` uses it only when the file has no other unsynced change.
- An io_uring write can complete after its process was killed and the directory lock was released. Each open file therefore
  holds an open file description lock, which lasts until its last write ends, and the next process waits for those locks.

## The load generator

`hexad bench` runs libpq on the same loops. Against a throwaway server that only acknowledges (loopback, no TLS, 512
connections, one run of 3 s each):

| Threads | Row changes/s | Generator cores |
|---|---|---|
| 1, closed loop | 341,000 | 1.0 |
| 4 | 1,500,000 | 3.5 |
| 8 | 1,500,000 | 5.3 |

With four threads, 59% of the time is in the kernel (at least a send and a receive per transaction), 23% in libpq and 11% in
the generator. Replacing libpq could therefore save only about a quarter. Surplus threads cost wake-ups, so the default is at
most six. With 5,000 connections four threads still held the rate, but were saturated (p99 42 ms).
