# `options` overrode a setting's own startup parameter

**Found by** an independent, model-run comparison with PostgreSQL 15.

**Symptom.** With the parameter `TimeZone=Asia/Tokyo` before `options=-c TimeZone=Europe/Berlin`, the session was in Berlin. In PostgreSQL it
is in Tokyo. libpq sends `options` first, so its clients were not affected.

**Cause.** The parameters were applied in the order of the startup packet.

**Fix.** `options` is applied first.

**Test.** `test_startup_parameter_overrides_options_as_in_postgres` in `tests/integration/test_sql_input.py` failed without the fix.

**Cost.** None.
