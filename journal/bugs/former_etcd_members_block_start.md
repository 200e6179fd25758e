# Members with the former etcd's logs kept the rebuilt one from starting

**Found by** an independent, model-run test of backup and rebuild.

**Symptom.** Three members had missed a rebuild. After the next power loss etcd never had a majority again.

**Cause.** The start rule compared terms and indexes across etcd clusters, so the three longer logs took three of the six voting slots.

**Fix.** Each member reports its log's cluster id, and that cluster's generation, which it saves beside the log. A log counts as lost if another cluster
has a higher generation, and a leader or a majority's logs. Any other log of another cluster counts as no reply. A majority alone does not decide,
since it could be the former etcd. Nor does the generation alone, since an etcd that awaits its rebuild has none.

**Test.** `backup/former_etcd_members_block_start`, and `FormerMembersTest`.

**Cost.** The file `member/hexad_generation` after a rebuild. If power fails before any member has saved it, within 0.25 s of the rebuild, the new
members wait until the former ones are emptied or declared lost.
