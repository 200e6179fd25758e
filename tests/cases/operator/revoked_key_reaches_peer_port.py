#!/usr/bin/python3
"""etcd's peer port answers a client that presents the revoked certificate of a member.

Expected: the request fails 6 s after the revocation. The control presents a storage node's certificate.
"""
# xfail: known issue
import http.client
import os
import ssl
import time
import tomllib

from harness import run_case

PEER_PORT = 7402


def find_fault(cluster, is_control):
    cluster.create_cluster()
    directory = cluster.get_directory("storage-c1" if is_control else "etcd-c1")
    context = ssl.create_default_context(cafile=os.path.join(directory, "ca.crt"))
    context.load_cert_chain(os.path.join(directory, "credentials.pem"))
    cluster.check_command("certificates", "revoke", "etcd-c1")
    time.sleep(6)
    host = tomllib.loads(cluster.tables["etcd-a1"])["etcd"][0]["host"]
    connection = http.client.HTTPSConnection(host, PEER_PORT, context=context, timeout=30)
    try:
        connection.request("GET", "/members")
        status = connection.getresponse().status
    except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
        return None
    return f"the peer port of etcd-a1 answered GET /members with status {status}"


if __name__ == "__main__":
    run_case(find_fault)
