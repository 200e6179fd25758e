# etcd was never founded if members were added before the first start

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** After three members became nine and `init` was repeated, etcd had no majority although every member ran.

**Cause.** Only the first `init` writes `bootstrap` files.

**Fix.** `init` refuses an edit that leaves the members with such a file without a majority, unless etcd answers, and
names the remedy. Writing the file for new members was rejected: a cluster that has run, is unreachable, and still has
the files beside its cluster file looks the same, and six new members would found a second etcd.

**Test.** The script of this name, which failed before.

**Cost.** The refusal takes 10 s. A directory that an older release has already extended is not detected.
