# A lower bound for recovery, and consent to a loss

Record counts show a segment that lags behind the others. They show nothing if every copy that answers ends at the same old
point: three restored disks beside two lagging ones, or `declare-lost` after a restore. `quorum/late_position_no_longer_detects_rollback`
lost commits that way without any message.

## Options

| Evidence outside the disks | Verdict |
|---|---|
| Stricter WAL positions | Tried in 0.2.1, and undone: it discarded verified disks. It also needs a running controller |
| A write to etcd for each commit | Closes the gap, but makes every commit depend on etcd |
| The commit LSN in the lease | Chosen. Nine more bytes in a write that happens every 200 ms anyway. The commits since the last renewal stay exposed |

Each claim writes a new lease, so the claim copies the LSN into the volume record in the same transaction. Otherwise a second
claimant would have no bound. The bound is a check on the cut, and not recovery's start: the records below a start are
assumed to have a write quorum, while here one copy may be all that is left.

## Consent

| Form | Verdict |
|---|---|
| A flag or key of the server | It stays in a unit file, and then accepts the next loss too |
| A request to the recovering server | Servers take turns at a recovery that waits, so it would be lost |
| A key in etcd with the last opened epoch and the minimum cut | Chosen. Any opening raises that epoch, so it applies once. A larger loss needs a new one |

## The longest intact prefix

The first idea was to cut at the lowest segment's end. But other segments may have stored pages beyond that, and I5 gives no
way back: all of their copies would diverge. So the search starts at the highest minimum read point, and the command refuses if a record
below it is missing. That is conservative, as a node may not have materialized that far yet. It would during the wait.

Restored disks can predate a failover, so this cut can lie below earlier ones. `IsVoid` looked at one cut only. It now looks at
those up to `data_loss_epoch`, and so costs the same on a volume that never had such a loss.

A replica could keep a snapshot in the discarded range, and would have mixed cached pages with older ones. Nodes now refuse a void snapshot.

**Tests.** `DataLossTest`, `TornLogTest.ConsentOpensNoLogBelowTheStoredPages`, `test_three_restored_disks_keep_the_volume_closed`,
the simulator's seeds beyond the fault model, and the promise check's `restore_every_disk_temporarily`.
