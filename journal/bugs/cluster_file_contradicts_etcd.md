# `init` accepted a renamed site, and a file without a lost site's etcd members

**Found by.** Independent, model-run tests of the operator's tools.

**Symptom.** With the tables of three lost members deleted, etcd never started after a power loss. The nodes of a site with a
new name got no copy, so every segment stayed at four.

**Cause.** `init` checked the cluster file only against itself. The start rule admits a majority of the file's members, which
was four, while etcd's nine voters need five. A volume's sites are those of its first segment.

**Fix.** `init`, `certificates renew`, `node add`, `node replace` and `node remove` compare the file with a controller's last
generated `process.toml`. If the sites differ or there are fewer members, they ask etcd, and refuse unless it answers and agrees.
`member replace` checks the sites, and now removes excess voters before it writes any process file. The start rule is unchanged.
The runbook has the replacement of a site under its old name.

Rejected: refusing every such edit without asking etcd. That would also forbid undoing one.

**Tests.** `operator/deleted_member_tables_block_etcd_start`, `standalone/replacement_site_gets_no_copies`,
`operator/lost_site_is_replaced_under_its_name`, and two in `test_etcd_maintenance.py`. All failed before.

**Cost.** Such an edit needs a running etcd, or a new directory if the cluster has never started. Process files that 0.2.0 has
already generated from such a file are not detected, but `status --wait` fails with them. `hexad local up` does not check.
