# After a rebuild, a restore had the users of another time

**Found by** a run of the backup's tests, once, and then by reading.

**Symptom.** A restore lacked a user that was created just before etcd was lost. It could also have a user that was created after the
rebuild.

**Cause.** The nodes mirrored the users but not [their changes](restore_has_users_of_another_time.md), so the archiver had no position for a
change that it had not read. And until a writer opens the volume, a rebuilt etcd has no commit LSN, so a change was dated to LSN 0.

**Fix.** The nodes also mirror `/hexad/user_changes`, and the rebuild discards the changes that were made in the empty etcd. Without a
commit LSN, a change is dated to the start of the volume's epoch.

**Test.** `backup/rebuild_forgets_times_of_user_changes`.

**Cost.** The file `mirrored_records` grows by up to 100 changes.
