"""Each schema change makes every session that checks a foreign key decode the whole catalog, and start again.

The control leaves the foreign key out.
"""
# xfail: known issue
import re
import subprocess
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, start_cluster

TABLE_COUNT = 2000
CLIENT_COUNT = 100
SCHEMA_CHANGE_COUNT = 15
SCHEMA_CHANGE_PERIOD_S = 0.5
MAX_STALL_S = 3
MAX_GROWTH_BYTES = 256 << 20


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, cluster.open_connection() as connection:
        for number in range(TABLE_COUNT):
            connection.execute(f"CREATE TABLE other_{number} (id serial PRIMARY KEY, code text UNIQUE, "
                               "amount numeric CHECK (amount > 0), created timestamptz DEFAULT now())")
        connection.execute("CREATE TABLE staging (id int)")
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 1000)")
        reference = "" if is_control else "REFERENCES accounts"
        connection.execute(f"CREATE TABLE entries (id bigserial PRIMARY KEY, account int {reference})")
        script = cluster.directory / "insert.sql"
        script.write_text("\\set account random(1, 1000)\nINSERT INTO entries (account) VALUES (:account);\n")
        load = subprocess.Popen(["pgbench", "-n", "-M", "prepared", "-c", str(CLIENT_COUNT), "-j", "2", "-T", "60",
                                 "-f", script, re.sub(r"connect_timeout=\d+", "connect_timeout=30", cluster.dsn)],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.extra_processes.append(load)

        def get_last_id():
            return connection.execute("SELECT coalesce(max(id), 0) FROM entries").fetchone()[0]

        deadline = time.monotonic() + 30
        while get_last_id() < 30_000 and time.monotonic() < deadline:
            time.sleep(0.2)
        last_id, progress_time = get_last_id(), time.monotonic()
        check_setup(last_id >= 30_000, f"pgbench inserted only last_id={last_id} rows")
        initial_bytes = peak_bytes = cluster.get_resident_bytes("server-a1")
        longest_stall_s = 0
        for _ in range(SCHEMA_CHANGE_COUNT):
            connection.execute("TRUNCATE staging")
            time.sleep(SCHEMA_CHANGE_PERIOD_S)
            # The sessions that finish their reload early may insert a few rows.
            if (current_id := get_last_id()) > last_id + CLIENT_COUNT:
                last_id, progress_time = current_id, time.monotonic()
            longest_stall_s = max(longest_stall_s, time.monotonic() - progress_time)
            peak_bytes = max(peak_bytes, cluster.get_resident_bytes("server-a1"))
            print_log(f"last_id={current_id} peak_mib={peak_bytes >> 20}")
        check_setup(load.poll() is None, "pgbench ended early")
        if longest_stall_s > MAX_STALL_S or peak_bytes - initial_bytes > MAX_GROWTH_BYTES:
            return (f"TRUNCATE of an unrelated table stopped inserts for {longest_stall_s:.1f} s, and the writer grew "
                    f"from {initial_bytes >> 20} to {peak_bytes >> 20} MiB")
        return None


run_case(find_fault)
