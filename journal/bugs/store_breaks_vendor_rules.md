# The backup's stores broke thirteen rules of S3, NFS and POSIX

**Found by** an independent, model-run review of `src/backup/store/` against the vendors' documentation. Neither Amazon S3 nor NFS was run,
then or now. `S3StoreTest` uses a scripted server on loopback, `test_backup_s3.py` MinIO, and `DirectoryStoreTest` a model of the file system.

| Rule and source | Symptom | Fix | Test |
|---|---|---|---|
| A new entry is durable only once its directory is synced (fsync(2)) | After `EEXIST` the parent was not synced, so a crash could lose acknowledged objects | Every creation syncs each directory from the root on. `hexad init` syncs those that it creates above | `CreationSyncsTheDirectoriesThatAnotherProcessCreated` |
| An NFS client trusts absent names and listings until the directory's attributes expire (nfs(5)) | "Latest" could be a minute old, and a standby saw false holes | `statx` with `AT_STATX_FORCE_SYNC` on each parent, before a listing and before an absence counts. Creating a file instead fails in a read-only or full store | `CachedAbsenceHidesNoObject` |
| A hard mount blocks indefinitely (nfs(5)) | The archiver, a job or a command hung without an error | The caller leaves the thread behind after a timeout. A queued request fails only if no other has ended | `BlockedSystemCallsEndAtTheTimeout` |
| `ENOENT` does not say which component is missing | A lost mount listed as empty | An error for a dangling link, for a root that has been a mount point and no longer is, and for a directory that vanishes during its listing. One that is simply absent is still empty, as a prefix is in S3: `StoreMonitor` detects that loss | `MissingMountIsNotAnEmptyDirectory` |
| Object Lock with a default retention requires a digest (S3's error message) | Every PUT would fail | `Content-MD5`, which more services accept than `x-amz-checksum-*` | `UploadHasTheDigestThatObjectLockRequires`, and MinIO |
| 503 lasts until S3 has scaled ("Optimizing Amazon S3 performance") | A job failed after 0.7 s | Retried for 60 s, with jitter | `SlowDownIsRetriedUntilItsTimeout` |
| Clients must follow 307, and not reuse its target ("Request redirection"). 301 names the region | A new bucket, or one outside us-east-1, failed without a cause | 307 is followed within the endpoint's domain, and signed again. An unset region is learned, and a wrong one is named | `TemporaryRedirectIsFollowedForOneRequest`, `RegionIsLearnedIfUnsetAndNamedIfWrong` |
| A listing's 200 may hold invalid XML (ListObjectsV2) | It failed at once, with the code "" | Retried, and named | `ListingWithInvalidXmlIsRetried` |
| Without `s3:ListBucket` an absent key gives 403 (GetObject) | The log's end was an unexplained error | A listing decides, which a policy for one prefix permits. Otherwise the error names the permission | `DeniedReadIsAbsenceOnlyIfAListingProvesIt` |
| Temporary credentials expire | `ExpiredToken` failed although the file had been renewed | Retried with reloaded credentials. No process can renew its environment, so there the error says what to do | `ExpiredTokenIsRetriedWithReloadedCredentials` |
| A signature's time may be 15 minutes off (`RequestTimeTooSkewed`) | A clock that certificates tolerate stopped the backup | Hexad signs requests itself, with the offset from the response's `Date` | `SignatureUsesTheClockOfTheService`; MinIO checks the signatures |
| With versioning, DELETE only adds a marker ("Working with delete markers") | Retention freed nothing | The versions are deleted, and then the markers. If that is forbidden, the marker stays, and the log has a warning | MinIO, and `DeleteMarkerStaysWhileAVersionIsLocked` |
| libcurl has no total timeout by default | At 1 KiB/s a part took hours | 30 s plus the transfer at 64 KiB/s | `SlowTransferEndsAtTheTotalTimeout` |

Each of the C++ tests fails with the former stores.

**Not tested.** The change to Amazon's endpoint for a learned region, and redirects between Amazon's hosts.

**Cost.** For each object one MD5 (S3), or one copy in memory and two more directory syncs. With versioning, three more requests for each deletion. Not timed, and none is on a commit's path.
