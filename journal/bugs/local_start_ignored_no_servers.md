# `hexad local start` started servers despite `--no-servers`

**Found by** an independent, model-run test that built another engine on the library.

**Symptom.** `start all`, `start site-a` and a later `up` started the built-in servers, which claim a new volume permanently for the SQL engine.

**Cause.** The flag was not stored.

**Fix.** `up` stores it in the file `no_servers` when it creates the cluster. A server or a proxy then starts only if `start` names it or its kind.

**Tests.** tests/cases/library/local_start_ignores_no_servers.py, which failed before, and `test_no_servers_flag_is_kept` in tests/integration/test_library.py.

**Cost.** None. A cluster that an earlier release created has no such file.
