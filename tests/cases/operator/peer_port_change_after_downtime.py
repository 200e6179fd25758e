#!/usr/bin/python3
"""An etcd member that keeps its data gets a new `peer_port` after it has been down for long enough to need a snapshot.

Expected: a restart is enough (runbook.md, etcd). The control restarts it with the old `peer_port`.
Each write of a key is one Raft entry, and stands for the lease renewals of a longer downtime.
"""
import concurrent.futures
import contextlib
import http.client
import ssl

from harness import check_result, run_case

MEMBER = "etcd-c1"
ETCD_CLIENT_PORT = 7400
CONNECTION_COUNT = 6


def has_compacted_log(cluster, name):
    with open(cluster.get_directory(name) + ".log", errors="replace") as file:
        return "compacted Raft logs" in file.read()


def write_keys(cluster):
    context = ssl.create_default_context(cafile=cluster.directory / "admin/ca.crt")
    context.load_cert_chain(cluster.directory / "admin/credentials.pem")
    connection = http.client.HTTPSConnection(cluster.get_host("etcd-a1"), ETCD_CLIENT_PORT, context=context, timeout=60)
    with contextlib.closing(connection):
        for _ in range(100):
            connection.request("POST", "/v3/kv/put", '{"key": "YQ=="}')
            response = connection.getresponse()
            body = response.read()
            # etcd answers 503 during an election.
            if response.status not in (200, 503):
                raise RuntimeError(f"etcd answered a write with status {response.status}: {body}")


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.stop_processes(MEMBER)
    with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        while not all(has_compacted_log(cluster, name) for name in ("etcd-a1", "etcd-b1")):
            list(pool.map(write_keys, [cluster] * CONNECTION_COUNT))
    if not is_control:
        cluster.tables[MEMBER] += "peer_port = 7403\n"
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(MEMBER)
    result = cluster.run_command("status", "--wait", "40")
    if result.returncode == 0:
        return None
    print(result.stdout, cluster.list_voters())
    cluster.kill_processes("etcd-b1", cluster.get_status()["writer"])
    print("After the loss of etcd-b1 and the writer:\n" + cluster.run_command("status", "--wait", "20").stdout)
    return result.stderr.splitlines()[-1]


if __name__ == "__main__":
    run_case(find_fault)
