# Dates, time zones and settings were silently read as other values

**Found by** an independent, model-run comparison with PostgreSQL 15.

**How it showed.** TimeZone `UTC+003` was three minutes west instead of three hours, `'2024-12-31-12:30:45'` lost its time, and
`lock_timeout = '01000'` was 1s instead of 512ms.

**Causes.** One offset parser served both timestamps, where `0300` is HHMM, and POSIX zones, where it is hours. The date parser ended
a field where PostgreSQL continues it, and took the rest for an offset. Settings had their own reading of numbers, booleans and lists.

**Fix.** `types/time_zone.cc` reads zones by PostgreSQL's rules, in any case, and gives the name that SHOW returns. The date parser
refuses text that PostgreSQL would divide differently, a repeated era or AM/PM, and a month of more than two digits. Settings
follow PostgreSQL's `parse_int`, `parse_bool` and identifier lists.

The same code let any session grow a server without limit: Abseil caches every zone name that it is asked for, also unknown ones, and
every fixed offset (12 MB for 10,000 of each). Names are now looked up in a list of the zone directory, and fixed offsets bypass Abseil.

**Test.** `tests/integration/test_sql_input.py` gives random spellings to both servers, and compares every IANA zone. Of 150,000 more
inputs, 0.2.0 misread or wrongly accepted 4,226, and the fix none. An earlier run also found form feeds accepted in hexadecimal `bytea`.
`Datetime.RetainsNoMemoryForUnknownOrFixedZones` covers the cache. Both failed without the fix.

**Cost.** Some undocumented forms that 0.2.0 read as PostgreSQL does are now refused, such as the zone `EST0` in a timestamp.
[Dates with mixed separators](mixed_date_separators_refused.md) were among them, and are read again. A zone that a tzdata update adds needs a restart.

**Not changed.** Comparing a date beyond the year 294276 with a timestamp gives 22008, and `+'12'` gives 42725, where PostgreSQL answers.
