# A process at its task limit aborted, exited or hung

**Found by** a test that set `RLIMIT_NPROC` of the writer to 1 and stopped etcd. Listing every place that starts a thread, and limiting
every kind of process, found the other three.

| Symptom | Cause | Fix |
|---|---|---|
| Any process aborted once etcd was down | `std::async` threw outside its `try` block | A `BlockingPool` reads the file |
| A replica aborted at its promotion | The writer created a loop | The loop exists from the start. A start waits for its threads, and says why |
| The first TLS login hung | A pool with no thread waited for one | One reserve thread runs the tasks of such pools |
| A storage node exited at its first page write | io_uring could start no worker, and returned `ECANCELED`, which counted as a disk error | The operation has not begun, so the pool runs it. The ring is skipped for 5 s |

**Test.** `clients/task_limit_aborts_process_without_etcd` limits every process but etcd. Before the fix, all six nodes exited.

**Cost.** One idle thread in each process, and one more in a replica. etcd itself, a Go program, still exits at the limit.
