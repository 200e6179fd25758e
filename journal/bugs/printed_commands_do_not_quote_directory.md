# Printed commands did not quote the cluster directory

**Found by** an independent, model-run test of the life cycle of processes.

**Symptom.** With a space or a quote in the path, the `psql` commands that `hexad local up` prints could not be pasted into a shell.

**Cause.** The path was inserted as it was.

**Fix.** `QuoteShellArgument`, in every printed command that has a path.

**Test.** `clients/printed_commands_do_not_quote_directory` and `disks/proxy_hint_does_not_quote_directory`, which failed before.

**Cost.** None.
