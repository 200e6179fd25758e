"""Shared code: NetworkCluster with a private /dev/shm, a chosen replica count, and directed link faults."""
import subprocess

import harness
from site_network import NetworkCluster

# A site's processes share an address, so the sockets of one node are identified by its group.
GROUP_ID = 54321


class LinkFaultCluster(NetworkCluster):
    def __init__(self, nodes_per_site: int, segment_count: int, replica_count: int = 2) -> None:
        super().__init__(nodes_per_site, segment_count)
        subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
        self.up_arguments[self.up_arguments.index("--replicas") + 1] = str(replica_count)

    def drop_packets(self, source_site: str, destination_site: str, condition: str = "") -> None:
        host = self.get_process_config(f"storage-{source_site}1")["host"]
        self.run_nft(destination_site, "add table ip mtu_fault; "
                     "add chain ip mtu_fault input { type filter hook input priority 0; }; "
                     f"add rule ip mtu_fault input ip saddr {host} {condition} drop")
        harness.print_log(f"dropping packets from site {source_site} to site {destination_site} {condition}")

    def drop_node_packets(self, node: str, condition: str = "") -> None:
        """Restarts `node`, and then drops its incoming packets that match `condition`."""
        self.run_local("stop", node)
        subprocess.run([self.binary, "local", "start", node, "--dir", self.directory], group=GROUP_ID, check=True)
        harness.require_condition("a healthy cluster", lambda: self.is_healthy(10))
        process = self.get_process_config(node)
        self.run_nft(process["site"], "add table ip mtu_fault; "
                     "add chain ip mtu_fault output { type filter hook output priority 0; }; "
                     f"add rule ip mtu_fault output meta skgid {GROUP_ID} ct mark set 1")
        for site in "abc":
            for selector in (f"tcp dport {process['port']}", "ct mark 1"):
                self.drop_packets(site, process["site"], f"{selector} {condition}")

    def list_takeovers(self) -> list[tuple[str, str]]:
        return sorted(self.list_log_matches("controller", r"^(\S+) .*is now the active controller"))
