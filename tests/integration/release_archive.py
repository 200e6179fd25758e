"""Archives of a cluster's disks, as earlier builds wrote them. test_upgrade.py opens each with the current build.

0.1.0.tar.xz was written by commit 117c616, 0.2.0.tar.xz by 6d5c0c9, 0.2.1.tar.xz by 9943ee9, and 0.3.0.tar.xz by
09a20cf6. Never write an archive again. To add that of a release:

    HEXAD_BINARY=PATH /usr/bin/python3 tests/integration/release_archive.py tests/integration/releases/VERSION.tar.xz

An archive holds cluster.toml, each process's data directory, and the results that its build gave for some queries.
It holds no keys or certificates.
"""

import json
import random
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, run_hexad, wait_until

PASSWORD = "release-archive"
SECOND_USER = "auditor"
SECOND_PASSWORD = "second-user-password"
RESTRICTED_USER = "payments"
LOG_NODES = [f"log-{site}{number}" for site in "abc" for number in "123"]
DELTA_FILES = "storage-*/data/delta-*"
RESULTS_FILE = "results.json"
# etcd keeps the nodes' former addresses until they register again, so this is an address that no other cluster has.
ARCHIVED_HOST = "127.1.0.1"
SCHEMA = """
CREATE TABLE typed (
    id int PRIMARY KEY, small smallint NOT NULL DEFAULT 7, large bigint, amount numeric(20, 4) CHECK (amount >= -1000),
    flag boolean, note text, code char(3), name varchar(20) UNIQUE, data bytea, token uuid, day date,
    local_time timestamp, instant timestamptz);
CREATE INDEX typed_day ON typed (day, amount);
CREATE TABLE composite (region text, number bigint, value text, PRIMARY KEY (region, number));
CREATE TABLE keyless (value int)
"""
# Only archives of format version 3 have these objects.
FORMAT_3_SCHEMA = f"""
CREATE SCHEMA billing;
CREATE TYPE billing.state AS ENUM ('open', 'paid');
CREATE SEQUENCE billing.ticket START 500 INCREMENT 5;
CREATE TABLE billing.customers (id serial PRIMARY KEY, email text, obsolete int, tags text[], profile jsonb);
CREATE UNIQUE INDEX customers_email ON billing.customers (lower(email)) WHERE email IS NOT NULL;
CREATE TABLE billing.invoices (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int REFERENCES billing.customers ON DELETE CASCADE,
    state billing.state DEFAULT 'open', ticket bigint DEFAULT nextval('billing.ticket'), term interval, rate float8);
INSERT INTO billing.customers (email, obsolete, tags, profile)
    VALUES ('Ann@example.org', 1, '{{a,NULL}}', '{{"level": 2}}'), (NULL, 2, '{{}}', '[]');
INSERT INTO billing.invoices (customer_id, term, rate) VALUES (1, '1 month 2 days', 0.1), (2, '-3 hours', '-0');
ALTER TABLE billing.customers DROP COLUMN obsolete, ADD COLUMN opens time DEFAULT '08:30';
CREATE ROLE poster;
GRANT USAGE ON SCHEMA billing TO poster;
GRANT USAGE ON SEQUENCE billing.ticket TO poster;
GRANT INSERT ON billing.invoices TO poster;
GRANT poster TO {RESTRICTED_USER}
"""
QUERIES = [
    "SELECT * FROM billing.customers ORDER BY id",
    "SELECT * FROM billing.invoices ORDER BY id",
    "SELECT * FROM typed ORDER BY id",
    "SELECT * FROM composite ORDER BY region, number",
    "SELECT * FROM keyless ORDER BY value",
    "SELECT id FROM typed WHERE name = 'name 1001'",
    "SELECT id FROM typed WHERE day BETWEEN '2024-01-10' AND '2024-01-12' ORDER BY id",
    "SELECT value FROM composite WHERE region = 'north' AND number = 2003",
    "SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns ORDER BY 1, 2",
    "SELECT indexname FROM pg_indexes ORDER BY 1",
]


def get_second_password(archive: Path) -> str:
    """Releases before 0.3.0 accepted fewer than 12 characters."""
    return "second-user" if archive.name.startswith(("0.1.", "0.2.")) else SECOND_PASSWORD


def read_results(cluster: Cluster, server: str | None, queries: list[str]) -> dict[str, str]:
    """Returns each query's rows in COPY's text format."""
    results = {}
    with cluster.open_connection(server) as connection:
        for query in queries:
            with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
                results[query] = b"".join(copy).decode()
    return results


def extract_archive(archive: Path, directory: Path) -> dict[str, str]:
    """Creates a stopped cluster in `directory`, on a loopback address of its own. Returns the archived results."""
    with tarfile.open(archive) as contents:
        contents.extractall(directory)
    host = f"127.{random.randrange(2, 255)}.{random.randrange(256)}.{random.randrange(1, 255)}"
    cluster_file = directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace(ARCHIVED_HOST, host))
    run_hexad("init", cluster_file)
    (directory / "admin/password").write_text(PASSWORD + "\n")
    results: dict[str, str] = json.loads((directory / RESULTS_FILE).read_text())
    return results


def format_cluster_file() -> str:
    """etcd has one member, because members with data can reach each other only at their former addresses."""
    addresses = f'host = "{ARCHIVED_HOST}"\nmetrics_host = "{ARCHIVED_HOST}"'
    tables = [
        "[local]",
        '[volume]\nsegment_size = "1MiB"\ninitial_segment_count = 2',
        f'[[etcd]]\nname = "etcd-a1"\nsite = "a"\n{addresses}',
        f'[[controller]]\nname = "controller-a"\nsite = "a"\n{addresses}\nstatus_host = "{ARCHIVED_HOST}"',
        f'[defaults.storage]\n{addresses}\nredo_memory = "32MiB"\nmax_spin_duration = "0us"',
        f'[defaults.server]\n{addresses}\ncache_size = "32MiB"\nmax_spin_duration = "0us"\n'
        "session_thread_count = 2\nnetwork_thread_count = 1",
    ]
    port = 7500
    data_nodes = [f"storage-{site}{number}" for site in "abc" for number in "123"]
    for name in ["server-a1", "server-b1", *data_nodes, *LOG_NODES]:
        kind = "server" if name.startswith("server") else "storage"
        role = "log" if name in LOG_NODES else "data"
        last_key = f"client_port = {port + 2}" if kind == "server" else f'role = "{role}"'
        tables.append(f'[[{kind}]]\nname = "{name}"\nsite = "{name[-2]}"\n'
                      f"port = {port}\nmetrics_port = {port + 1}\n{last_key}")
        port += 3
    return "\n\n".join(tables) + "\n"


def write_rows(cluster: Cluster, first_id: int) -> None:
    """Splits and merges nodes, writes overflow pages, and frees pages."""
    ids = range(first_id, first_id + 300)
    with cluster.open_connection() as connection:
        cursor = connection.cursor()
        cursor.executemany(
            "INSERT INTO typed VALUES (%(id)s, DEFAULT, %(id)s::bigint * -4000000000, %(id)s * 0.0625 - 100,"
            " %(id)s %% 2 = 0, %(note)s, 'ab', %(name)s, '\\x00ff', '00000000-0000-0000-0000-00000000002a',"
            " '2024-01-01'::date + %(id)s %% 200, '1999-12-31 23:59:59.123456', '2024-07-01 12:00+05:30')",
            [{"id": row_id, "note": "\u20ac" * (row_id % 50), "name": f"name {row_id}"} for row_id in ids])
        cursor.executemany("INSERT INTO composite VALUES (%s, %s, %s)",
                           [(region, row_id, str(row_id) * 40) for region in ("north", "south") for row_id in ids])
        cursor.executemany("INSERT INTO keyless VALUES (%s)", [(row_id % 10,) for row_id in ids])
        cursor.execute("INSERT INTO typed (id) VALUES (%s)", [-first_id])
        cursor.execute("UPDATE typed SET note = %s WHERE id = %s", ["overflow " * 10_000, first_id])
        cursor.execute("UPDATE typed SET amount = amount + 1, day = day + 1 WHERE id % 7 = 0")
        cursor.execute("DELETE FROM composite WHERE region = 'south' AND number % 100 > 5")
        cursor.execute("CREATE TABLE dropped (value text)")
        cursor.execute("INSERT INTO dropped VALUES (%s)", ["x" * 50_000])
        cursor.execute("DROP TABLE dropped")


def restart_storage(cluster: Cluster, max_redo_age: str) -> None:
    cluster.bring_down()
    cluster.bring_up("--set", f"storage.max_redo_age={max_redo_age}")


def write_cluster_data(cluster: Cluster) -> None:
    """Leaves page files, delta files, redo that is only in the WAL, more users, a failover, a log segment and a
    lagging site. Every process but one storage node is killed."""
    cluster.bring_up()
    cluster.run_command("user", "password", "hexad", "--password-stdin", input_text=PASSWORD)
    cluster.run_command("user", "create", SECOND_USER, "--read-only", "--password-stdin", input_text=SECOND_PASSWORD)
    cluster.run_command("user", "create", RESTRICTED_USER, "--restricted", "--password-stdin", input_text=PASSWORD)
    restart_storage(cluster, "1s")
    cluster.open_connection().execute(SCHEMA)
    cluster.open_connection().execute(FORMAT_3_SCHEMA)
    write_rows(cluster, 1000)
    cluster.wait_until_materialized()
    wait_until(lambda: list(cluster.directory.glob("storage-*/data/pages-*")), "there are page files")

    # Redo that a snapshot holds goes to delta files.
    snapshot = cluster.open_connection()
    snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM keyless")
    write_rows(cluster, 2000)
    wait_until(lambda: len({path.parent for path in cluster.directory.glob(DELTA_FILES)}) >= 6, "there are delta files")
    cluster.kill_processes("all")

    restart_storage(cluster, "1h")
    cluster.wait_for_status(lambda status: status["log_segment"]["is_in_use"], "commits use the log segment")
    first_writer = cluster.wait_for_writer()
    cluster.kill_processes(first_writer)
    cluster.wait_for_writer(excluded_name=first_writer)
    cluster.start_processes(first_writer)
    cluster.kill_processes("site-c")
    write_rows(cluster, 3000)
    (cluster.directory / RESULTS_FILE).write_text(json.dumps(read_results(cluster, None, QUERIES)))
    cluster.stop_processes("storage-a1")
    cluster.kill_processes("all")
    assert list(cluster.directory.glob(DELTA_FILES)), "the nodes have materialized their delta files"


def create_archive(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        cluster = Cluster(Path(temporary_directory) / "cluster")
        cluster.directory.mkdir()
        (cluster.directory / "cluster.toml").write_text(format_cluster_file())
        try:
            write_cluster_data(cluster)
            with tarfile.open(archive, "w:xz", preset=9) as contents:
                for path in ["cluster.toml", RESULTS_FILE, *cluster.directory.glob("*/data")]:
                    # etcd's .tmp file is space that it has preallocated.
                    contents.add(cluster.directory / path, (cluster.directory / path).relative_to(cluster.directory),
                                 filter=lambda entry: None if entry.name.endswith(".tmp") else entry)
        finally:
            cluster.destroy_cluster()


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
