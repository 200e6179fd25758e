# An etcd member never served if its marker directory was removed while it waited for a majority

**Found by.** An independent, model-run test of the core.

| Symptom | Cause | Fix |
|---|---|---|
| Four members ran, and never answered a request | etcd's gateway opens the socket in that directory by name, and only once it has a majority | The supervisor restarts an etcd that has not answered yet when that directory disappears. The log and the supervisor's run are unchanged, so to Raft that is a crash |
| `hexad local start` could remove the marker directories of a cluster in another mount namespace | An owner directory that it could not see counted as deleted | A marker directory records its owner's device, and is removed only if the owner's nearest existing ancestor is on it |

**Tests.** `core/removed_marker_disables_waiting_etcd_member` and
`BootDirectoryTest.KeepsDirectoryWhoseOwnerIsOnAFileSystemThatIsNotVisible`, which failed before.

**Cost.** The marker directories of a destroyed file system stay until the next boot. An owner that only a bind mount of the
same device hides still counts as deleted.
