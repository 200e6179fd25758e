"""Shared code: a local cluster with a network namespace for each site, and a path MTU black hole around one site."""
import glob
import json
import os
import re
import subprocess
import time

import psycopg

import harness


class NetworkCluster(harness.Cluster):
    """Moves this process into private mount and network namespaces, which contain those of the sites."""

    def __init__(self, nodes_per_site, segment_count):
        harness.enter_private_namespaces()
        os.makedirs("/run/netns", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)
        super().__init__(nodes_per_site=nodes_per_site, segment_count=segment_count, replica_count=2,
                         settings=["server.max_spin_duration=0us", "storage.max_spin_duration=0us"])
        self.up_arguments.append("--netns")
        self.next_row_id = 1000

    def list_servers(self):
        return self.read_config()["server"]

    def list_log_matches(self, kind, pattern):
        """Returns (group 1, site) for each match of `pattern` in the logs of the processes of `kind`."""
        names = [os.path.basename(path) for path in glob.glob(f"{self.directory}/{kind}-*")]
        return [(value, name.partition("-")[2][0])
                for name in names for value in re.findall(pattern, self.read_log(name), re.MULTILINE)]

    def find_etcd_leader_site(self):
        matches = self.list_log_matches("etcd", r"became leader at term (\d+)")
        return max((int(term), site) for term, site in matches)[1]

    def find_controller_site(self):
        return max(self.list_log_matches("controller", r"^(\S+) .*is now the active controller"))[1]

    def activate_controller(self, site):
        standbys = [f"controller-{name}" for name in "abc" if name != site]
        self.run_local("stop", *standbys)
        harness.require_condition(f"an active controller in site {site}", lambda: self.find_controller_site() == site)
        self.run_local("start", *standbys)
        harness.require_condition("a healthy cluster", lambda: self.is_healthy(10) and self.try_commit())

    def move_writer(self, site):
        if self.try_commit() != f"server-{site}1":
            self.run_command("switchover", "--to", f"server-{site}1")
        harness.require_condition(f"a commit in site {site}", lambda: self.try_commit() == f"server-{site}1")

    def start_drain(self, node):
        """Has the controller store several memberships in one transaction, which is a large Raft entry."""
        self.extra_processes.append(subprocess.Popen([self.binary, "node", "drain", node, "--dir", self.directory],
                                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(1)

    def list_copy_nodes(self):
        """Returns the node of each copy, or an empty list if no controller reports the status."""
        status = json.loads(self.run_command("status", "--json", check=False).stdout or "{}")
        return [copy["node"] for segment in status.get("segments", []) for copy in segment["copies"]]

    def is_repaired(self, failed_node):
        nodes = self.list_copy_nodes()
        return nodes and failed_node not in nodes

    def run_nft(self, site, commands):
        namespace = os.path.basename(glob.glob(f"/run/netns/hexad-*-{site}")[0])
        subprocess.run(["ip", "netns", "exec", namespace, "nft", commands], check=True)

    def drop_large_packets(self, site, max_bytes=1400, peer_sites="abc"):
        hosts = {server["site"]: server["host"] for server in self.list_servers()}
        for other_site in set(peer_sites) - {site}:
            for source, destination in ((site, other_site), (other_site, site)):
                self.run_nft(destination, "add table ip mtu_fault; "
                             "add chain ip mtu_fault input { type filter hook input priority 0; }; "
                             f"add rule ip mtu_fault input ip saddr {hosts[source]} meta length gt {max_bytes} drop")
        harness.print_log(f"packets over {max_bytes} bytes between site {site} and peer_sites={peer_sites} are dropped")

    def restore_links(self):
        for site in "abc":
            self.run_nft(site, "delete table ip mtu_fault")
        harness.print_log("no packets are dropped")

    def try_commit(self):
        """Inserts a row of 3,000 bytes on the first server that accepts it. Returns that server's name, or None."""
        for server in self.list_servers():
            self.next_row_id += 1
            dsn = psycopg.conninfo.make_conninfo(self.dsn, host=server["host"], port=server["client_port"])
            statement = f"INSERT INTO items VALUES ({self.next_row_id}, '{os.urandom(1500).hex()}')"
            try:
                # statement_timeout does not end the wait for a commit's quorum.
                if subprocess.run(["psql", dsn, "-c", statement], capture_output=True, timeout=4).returncode == 0:
                    return server["name"]
            except subprocess.TimeoutExpired:
                pass
        return None

    def wait_for_commit(self, timeout_seconds):
        start_time = time.monotonic()
        server = harness.wait_until(self.try_commit, timeout_seconds)
        harness.print_log(f"commit on server={server} after {time.monotonic() - start_time:.1f} s")
        return server
