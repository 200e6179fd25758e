"""Shared code: bandwidth limits between the sites of a LinkFaultCluster."""
import glob
import json
import os
import subprocess

from link_faults import LinkFaultCluster

QUEUE_MILLISECONDS = 100


def limit_uplinks(cluster: LinkFaultCluster, rate_mbit: int, sites: str = "abc", port: int | None = None) -> None:
    """Limits the traffic from each of `sites`, or only from its `port`, to the other sites."""
    port_match = f"match ip sport {port} 0xffff" if port else ""
    for site in sites:
        namespace = os.path.basename(glob.glob(f"/run/netns/hexad-*-{site}")[0])
        links = json.loads(subprocess.check_output(["ip", "-n", namespace, "-j", "link", "show", "type", "veth"]))
        device = links[0]["ifname"]
        subprocess.run(["ip", "-n", namespace, "link", "set", device, "gso_max_segs", "1"], check=True)
        commands = [f"qdisc add dev {device} root handle 1: htb",
                    f"class add dev {device} parent 1: classid 1:1 htb rate {rate_mbit}mbit quantum 1500 "
                    "burst 32k cburst 32k",
                    f"qdisc add dev {device} parent 1:1 bfifo limit {rate_mbit * 125 * QUEUE_MILLISECONDS}"]
        for other_site in "abc".replace(site, ""):
            host = cluster.get_process_config(f"storage-{other_site}1")["host"]
            commands.append(f"filter add dev {device} parent 1: protocol ip u32 match ip dst {host}/32 "
                            f"{port_match} flowid 1:1")
        subprocess.run(["tc", "-n", namespace, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
