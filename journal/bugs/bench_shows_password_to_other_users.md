# The manual's commands showed the administrator's password

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `ps` showed it to every local user.

**Cause.** `hexad dsn` prints the password, and the manual passed that as an argument.

**Fix.** `hexad` overwrites connection strings in its arguments as it starts. psql does not, so the manual and the demo use `hexad dsn
--passfile`. The default output keeps the password, because programs on other hosts and drivers without libpq use it.

**Test.** `operator/bench_shows_password_to_other_users`, and `test_sql_owners.py`.

**Cost.** None.
