# Cold sessions

**Problem.** With 4,096 connections, each session's memory has left the processor's caches and its TLB by its next transaction.
One session thread took 7.3 to 9.0 µs for each row change, against 3.4 with 12 pooled connections, on a busy machine.

**Huge pages for the heap,** from 128 connections on, took that to 5.2 to 5.7.
