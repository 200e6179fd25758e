# Following the manual from the package

The tests call the binary in the checkout, mostly through `hexad local`. So a tester who wrote none of the product followed the manual from the
unpacked `.deb` of 09a20cf6. The "separate machines" were loopback addresses with one copied directory for each process, on four cores of a busy machine.
The package was not installed, so its `postinst` and the systemd units were not run. `cp` stood in for `rsync`.

| Procedure | Result |
|---|---|
| `scripts/demo`, in the checkout | Passed in 59 s |
| The README's cluster, without root; the runbook's node, user, switchover and renewal commands | Passed |
| Upgrade from 9943ee9, 28 processes, with 9943ee9's `hexad bench` running through the proxy | A pause of 15.8 s, of which stopping took 12 s. All 8,536 acknowledged commits were present, and all copies identical |
| Moving in: 120,000 rows with an enum, identity, arrays, `jsonb`, a partial expression index and deferred foreign keys | Each table's `COPY` output equalled PostgreSQL's. The schema dumps differed in the spelling of one equivalent check |
| Nine log nodes added to the upgraded cluster, then backup with a restart of 21 processes, under load | All 7,614 acknowledged commits were present. The longest pause was 0.9 s |
| A `DELETE` of 100,000 rows, and a restore to the second before | The same count and sum, after 6.6 s. `hexad init --restore-from` also passed, with another cluster's backup |
| Five of nine etcd members wiped under load, and `hexad metadata rebuild` | All 7,549 acknowledged commits, the user of 0.2.1, the log segment and the backup's range survived |
| 9943ee9 started on the upgraded disks | It refused them, and they opened again afterwards |

## What was wrong

| Symptom | Cause | Change |
|---|---|---|
| Once the new package was unpacked, `hexad status` said of a healthy cluster "Writes REFUSED: no server is the writer, as none is running". `hexad local up` waited for its timeout | The refusal of the protocol version counted as no reply | Those commands, `verify` and `switchover` fail at once, and name the processes and both versions. `test_upgrade.py` has a peer that replies as 0.2.1 does; `local up` was checked only against the real 9943ee9 |
| With five empty etcd members, the status said "Every member runs: check the network" | It named the rebuild only if a survivor had rebooted, as in every test | It names it whenever a member has a log of a founded etcd. Nine empty members still get the old text, since they look like a first start |
| `hexad status --wait` in the rebuild's steps was a usage error | It needs its seconds | Corrected |
| The manual ended at the restored cluster | | The runbook says how to copy rows back. The first guess, `pg_dump --data-only`, worked but also ran `setval`, which would set a live sequence back. So it uses `\copy` |
| "Run `systemctl start hexad-server@NAME` for server", and "constraint GENERATED is not supported" | | Reworded |
| The manual needs `rsync`, which the machine lacked | | The package recommends it |

The packaged manual's links to `journal/`, `bench/` and `tests/` still lead nowhere, as those are not packaged.

## The manual of 9943ee9

All 42 command paths of its `--help` exist, with all their flags. A cluster file with every key of its manual starts a cluster. `lease_reads = true` is the one refusal;
the error and CHANGELOG.md both give the step. No metric that its manual names has left the source.

## Files as users save them

144 variants of a CSV and a tab-separated file went through psql's `\copy ... HEADER`: line endings, separators, title and total rows, and spellings of dates and numbers.
No variant was misread silently beyond what the formats define: CSV keeps a space after the separator, and `01/02/2024` is January 2, as with PostgreSQL's default `DateStyle`.
Each of the 78 refusals gave the line and a cause: the value and its column, the expected separator and field count, or the line ending. Nothing was changed.

## An archive of format 3

`tests/integration/releases/0.3.0.tar.xz` (126 kB) has log nodes, delta files, sequences, an enum, a foreign key and privileges. So small a volume writes
delta files only while a snapshot holds its redo, so the script keeps one open until it kills the cluster. It has no pinned pages and no backup.
