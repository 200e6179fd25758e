"""After a bulk load, the writer keeps a chunk buffer for each segment that the load has written.

The control loads the same rows into a few large segments.
"""
# xfail: known issue
import time

from cases.support.local_cluster import format_up_arguments
from cases.support.script import print_log
from cases.support.sql_sessions import DEFAULT_SETTINGS, Cluster, run_case

ROWS_PER_COMMIT = 5000
# Each phase loads about 380 MB.
COMMITS_PER_PHASE = 40
MAX_GROWTH_MIB = 80


def find_fault(binary, is_control):
    settings = [f"{key}={value}" for key, value in DEFAULT_SETTINGS.items()]
    arguments = format_up_arguments(settings, nodes_per_site=2, replicas=0, cache_size="64MiB",
                                    segment_size="10GiB" if is_control else "1MiB")
    with Cluster(arguments, binary) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        resident_mib = []
        for phase in range(2):
            for number in range(phase * COMMITS_PER_PHASE, (phase + 1) * COMMITS_PER_PHASE):
                connection.execute("INSERT INTO documents SELECT id, repeat('x', 1900) FROM generate_series("
                                   f"{number * ROWS_PER_COMMIT}, {(number + 1) * ROWS_PER_COMMIT - 1}) id")
            time.sleep(3)
            resident_mib.append(cluster.get_resident_bytes("server-a1") >> 20)
            print_log(f"segment_count={len(cluster.get_status()['segments'])} resident_mib={resident_mib[-1]}")
        if resident_mib[1] - resident_mib[0] > MAX_GROWTH_MIB:
            return f"the idle writer, with a full 64 MiB cache, grew from {resident_mib[0]} to {resident_mib[1]} MiB"
        return None


run_case(find_fault)
