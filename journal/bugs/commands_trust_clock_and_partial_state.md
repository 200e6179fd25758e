# A revocation could have no effect, a repeated `node replace` could hang, and status gave risky advice

**Found by.** Model-run readings of the operator's commands, then reproduced on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| `certificates revoke` reported success for a certificate that was issued ahead of the host's clock | A revocation covers the certificates issued up to the present time | It covers the newest certificate's issue time too. Beyond 10 s it refuses, as the next certificate would be revoked from the start |
| `node replace`, repeated after an interruption just after its edit of the cluster file, waited forever | It skipped the readmission, the new certificate and the start | It repeats those steps unless the new node runs |
| On a `--no-servers` cluster, status advised starting the servers, with "no risk" | It did not know of the flag. A server claims the volume permanently | It says to start the other engine |

**Tests.** `test_revocation_is_refused_while_the_clock_is_behind_the_certificate`,
`test_node_replacement_resumes_after_its_edit_of_the_cluster_file` and
`test_status_does_not_advise_starting_the_servers_of_another_engines_cluster`, which failed before.

**Cost.** A certificate that a fast clock has issued cannot be revoked until its issue time.
