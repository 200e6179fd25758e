"""Gives random, mostly unusual spellings of values and settings to Hexad and to PostgreSQL.

Hexad must read what PostgreSQL reads, or refuse the text. HEXAD_INPUT_SEEDS=FIRST:COUNT chooses the seeds.
"""

import asyncio
import os
import random
import zoneinfo

import asyncpg
import psycopg
import pytest

from sql_client import SqlClient, create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_INPUT_SEEDS", "1:2").split(":"))
INPUTS_PER_SEED = 4000
ZONE_NAMES = sorted(zoneinfo.available_timezones() - {"localtime"})


class InputGenerator(random.Random):
    def join_choices(self, *choice_lists):
        return "".join(self.choice(choices.split("|")) for choices in choice_lists)

    def mutate_text(self, text, fragments):
        while self.random() < 0.35:
            start = self.randint(0, len(text))
            text = text[:start] + self.choice(["", *fragments.split("|")]) + text[start + self.randint(0, 1):]
        return text

    def generate_date(self):
        year = self.choice([*["2024", "1999"] * 4, "1883", "0044", "044", "001", "24", "12345", "202412", "0294276",
                            "20240102", "5874897", "0000", "4714"])
        month = self.choice(["1", "01", "02", "03", "10", "11", "12", "001", "0012", "13"])
        day = self.choice(["1", "03", "08", "10", "24", "27", "29", "31", "008", "0031", "000008"])
        name = self.join_choices("Jan|mar|OCT|November|may|sept")
        fields = self.choice([(year, month, day), (year, month, day), (month, day, year), (day, name, year),
                              (name, day, year), (year, name, day), (name, year, day)])
        separators = [self.choice(["-", "-", "-", "/", " ", " ", ""])] * 2
        if self.random() < 0.3:
            separators = self.choices(["-", "/", " ", "", ", ", ",", ".", "- ", " -", "--"], k=2)
        return fields[0] + separators[0] + fields[1] + separators[1] + fields[2]

    def generate_suffix(self):
        offset = self.join_choices("+|-", "0|00|01|5|15|16|030|0530|0000|053015", "|||:30|:3|:30:15|:60|:|.5")
        word = self.join_choices("Z|UTC|gmt|zulu|BC|AD|AM|PM|pm|CET|GMT+0|UTC-00:00|UTC+3|z0|T0|j0|EST0|epoch")
        return self.join_choices(" | |") + self.choice([offset, offset, word, word, self.generate_zone_name()])

    def generate_datetime(self):
        text = self.generate_date()
        if self.random() < 0.7:
            text += self.join_choices(" | | |T|t| T|-|,", "0|00|01|02|2|11|12|13|23|24|012", ":00|:30|:5|:59|:60",
                                      "|:00|:45|:59|:60", "|||.|.5|.000001|.0000005|.1234565|.9999995")
        text += "".join(self.generate_suffix() for _ in range(self.choice([0, 0, 1, 1, 1, 2, 3])))
        return self.mutate_text(text, " |-|+|/|.|:|,|0|1|T|Z")

    def generate_zone_name(self):
        return self.choice([str, str, str.lower, str.upper])(self.choice(ZONE_NAMES))

    def generate_time_zone(self):
        if self.random() < 0.3:
            return self.mutate_text(self.generate_zone_name(), "/|0|+|.")
        text = self.join_choices("|||UTC|GMT|utc|Z|a|EST|<+03>|<a b>|<>", "|+|+|-|-", "|0|3|03|003|010|0300|15|16|25|"
                                 "100|167|168|3.5|5.75|0.001|1e1|0x3", "||||:30|:3|:030|:30:00|:30:15|:59:60|:60|:")
        return self.mutate_text(text, " |+|-|0|:|.")

    def generate_number(self):
        text = self.join_choices("|||+|-| ", "|0|1|01|010|08|0x1f|12|999|32767|32768|2147483647|2147483648|"
                                 "9223372036854775807|9223372036854775808|" + "9" * 40, "|||.|.0|.5|.01|.0001|.4999",
                                 "||||e1|E+2|e-3|e|e 1|e38")
        return self.mutate_text(text, " |+|-|0|.|_|,|e|\t")

    def generate_timeout(self):
        return self.generate_number() + self.join_choices("|| ", "||us|ms|s|min|h|d|S|m|sec", "|| ")

    def generate_boolean(self):
        return self.mutate_text(self.join_choices("true|false|yes|no|on|off|1|0|T|OF"), " |e|0")

    def generate_other_value(self):
        uuid = self.join_choices("{|||", "a0eebc99-9c0b-4ef8-BB6D-6bb9bd380a11", "}|||")
        return self.choice([
            ("boolean", self.generate_boolean()),
            ("uuid", self.mutate_text(uuid, "-| |0")),
            ("bytea", self.mutate_text(self.join_choices(r"\x00ff|\x 0A 1b|a\\b|\001\377|\X00"), " |\\|0|4|x|\f|\n")),
        ])

    def generate_query(self):
        """Returns a query, and whether Hexad must accept it if PostgreSQL does."""
        kind = self.choice(["datetime"] * 6 + ["zone", "number", "setting", "other"])
        if kind == "datetime":
            type_name = self.join_choices("date|timestamp|timestamptz|timestamptz|timestamptz(0)|timestamp(5)")
            zone = self.choice(["UTC", self.choice(ZONE_NAMES)])
            return f"SET TimeZone = '{zone}'; SELECT '{self.generate_datetime()}'::{type_name}", False
        if kind == "zone":
            return (f"SET TimeZone = '{self.generate_time_zone()}'; SELECT current_setting('TimeZone'), "
                    "'2024-06-01 12:00+00'::timestamptz, '2024-01-01'::timestamptz::text::timestamp"), False
        if kind == "number":
            type_name = self.join_choices("int2|int4|int8|numeric|numeric(12,2)")
            return f"SELECT '{self.generate_number()}'::{type_name}", False
        if kind == "other":
            return "SELECT '{1}'::{0}".format(*self.generate_other_value()), False
        name, value = self.choice([
            *[("lock_timeout", self.generate_timeout())] * 4,
            ("extra_float_digits", self.generate_number()),
            ("default_transaction_deferrable", self.generate_boolean()),
            ("client_min_messages", self.mutate_text(self.join_choices("debug|debug3|LOG|info|warning"), "1|6")),
        ])
        return f"SET {name} = '{value}'; SHOW {name}", True


@pytest.fixture
def clients(cluster, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        yield hexad, reference


def find_difference(clients, query, is_required=True):
    actual, expected = (client.execute_query(query) for client in clients)
    is_refused = (actual.sql_state or "").startswith(("22", "0A"))
    if is_refused and (expected.sql_state or not is_required):
        return None
    if (actual.sql_state, actual.rows) == (expected.sql_state, expected.rows):
        return None
    return f"{query}: expected {expected.sql_state or expected.rows}, got {actual.sql_state or actual.rows}"


def assert_no_differences(differences):
    messages = [message for message in differences if message]
    assert not messages, "\n".join([f"{len(messages)} differences", *messages[:100]])


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_random_input_is_read_as_in_postgres_or_refused(clients, seed):
    generator = InputGenerator(seed)
    assert_no_differences(find_difference(clients, *generator.generate_query()) for _ in range(INPUTS_PER_SEED))


def test_documented_date_forms_are_accepted(clients):
    dates = ["2024-12-31", "20241231", "12/31/2024", "31 Dec 2024", "December 31, 2024", "2024/1/2", "0044-03-15"]
    suffixes = ["", " +01", "+01", " -01", " 1:02", "T12:30:45.5Z", " 12:30:45-0300", " 12:30:45 +05:30", " BC",
                " 11:30 PM", " 12:30 UTC", " 12:30 GMT+0000", " 12:30 Europe/Berlin", " 12:30 europe/berlin"]
    assert_no_differences(find_difference(clients, f"SELECT '{date}{suffix}'::timestamptz")
                          for date in dates for suffix in suffixes)


def test_dates_with_mixed_separators_are_accepted(clients):
    dates = ["Jan 2-2024", "Jan,25-2024", "Jan2--2024", "2024 Jan-2", "2024Jan-25", "2-Jan--2024", "mar--2024-10",
             "2024-12-008", "2024 Jan 008"]
    assert_no_differences(find_difference(clients, f"SELECT '{date}{suffix}'::timestamptz")
                          for date in dates for suffix in ["", " 12:30", " -01"])


def test_time_zones_are_accepted_and_shown_as_in_postgres(clients):
    zones = [*map(str.lower, ZONE_NAMES), "3", "-3.5", "+05:30", "GMT-05:00", "utc+3", "UTC+003", "UTC+16", "<+03>-03"]
    times = ", ".join(f"'{text}'::timestamptz" for text in ["1850-01-01", "1969-07-01", "2024-03-31 02:30",
                                                            "2024-11-03 01:30", "2500-07-01", "200000-07-01"])
    assert_no_differences(
        find_difference(clients, f"SET TimeZone = '{zone}'; SELECT current_setting('TimeZone'), {times}")
        for zone in zones)


def test_settings_of_postgres_are_known_or_unsupported(clients):
    hexad, reference = clients
    for (name,) in reference.execute_checked("SELECT name FROM pg_settings"):
        assert hexad.execute_query(f"SHOW {name}").sql_state in (None, "0A000"), name


@pytest.mark.parametrize("path", ["'a,public'", "'a public'", "'PUBLIC'", "'\"public\"'"])
def test_search_path_with_another_schema_finds_none(clients, path):
    for client in clients:
        assert client.execute_checked(f"SET search_path = {path}; SELECT current_schema()") == [(None,)]


def test_replication_parameter_is_accepted_only_if_false(cluster, route):
    with SqlClient(f"{cluster.dsn} replication=false") as client:
        assert client.execute_checked("SELECT 1") == [("1",)]
    for value in ["true", "database"]:
        with pytest.raises(psycopg.OperationalError, match="replication connections are not supported"):
            SqlClient(f"{cluster.dsn} replication={value}")


@pytest.mark.parametrize("names", [("TimeZone", "options"), ("options", "TimeZone")])
def test_startup_parameter_overrides_options_as_in_postgres(cluster, postgres, names):
    values = {"TimeZone": "Asia/Tokyo", "options": "-c TimeZone=Europe/Berlin"}

    # libpq always sends "options" first, and asyncpg keeps the order of `server_settings`.
    async def fetch_time_zone(dsn):
        options = psycopg.conninfo.conninfo_to_dict(dsn)
        connection = await asyncpg.connect(
            host=options["host"], port=int(options["port"]), user=options["user"], password=options.get("password"),
            database=options["dbname"], server_settings={name: values[name] for name in names})
        try:
            return await connection.fetchval("SHOW TimeZone")
        finally:
            await connection.close()

    for dsn in (postgres.dsn, cluster.get_writer_dsn()):
        assert asyncio.run(fetch_time_zone(dsn)) == "Asia/Tokyo"
