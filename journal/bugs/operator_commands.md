# Operators' commands that failed, or did other than they reported

Found by an independent, model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `user create` with a Latin-1 name and a rolling restart, nobody could log in | Protobuf writes invalid UTF-8 in a string field, and then does not parse the record. One such user failed the whole list | The command refuses the name. A user that 0.2.0 stored so is skipped. A node's refusal, which may quote a path, loses its invalid bytes | Case `operator/latin1_user_name_blocks_all_logins`; `ClusterStoreTest.StoredUserWhoseNameIsNotUtf8HidesNoOther` |
| `node replace` discarded edits of the cluster file that were made while it ran | It saved the text from its start | [The file is read again under a lock](concurrent_node_add_loses_entries.md) | Case `operator/node_replace_overwrites_cluster_file` |
| A reboot during the move of an etcd member left a dead tenth voter | The rejoining member filled the gap from its outdated file | [The records name the address](etcd_member_maintenance.md) | Case `operator/reboot_during_member_move_adds_voter` |
| A running node did not exit after `node remove` | Its certificate was revoked before it had read of its removal | The command waits for the exit, for at most 20 s, and then revokes | Case `operator/removed_node_keeps_running` |
| A `node replace` that was interrupted in its last step failed when repeated | The drain failed for a node that etcd no longer had | Such a node counts as drained | `test_node_that_etcd_does_not_have_can_be_replaced` |
| A repeated `node replace` ignored a corrected `--host` | It compared no option with the existing table | It fails, and names `node remove` | Case `operator/repeated_node_replace_ignores_host` |
| `init` gave a proxy that was added again its revoked certificate | `revoke` left the file of a name that was not in the cluster file | It deletes that file | Case `operator/init_keeps_revoked_certificate` |
| In an upgrade from 0.1.0 with a site down, the first `declare-lost` failed | It wrote as soon as etcd answered, before a controller had raised the format version | It retries for 10 s | `test_declaring_a_node_lost_waits_for_the_format_upgrade` |
| A member that had missed its new certificate retired its log, tried eight identities and exited | The running members check the certificate's kind on the peer port | Members report that they check it. The member keeps its log, names the cause, and joins once the file is replaced | `test_member_with_a_certificate_without_kind_waits_for_a_new_one` |

The cases and the three integration tests failed before their fixes.

## Cost

`node remove` of a running node takes up to 20 s longer, and its certificate is valid for that time.
