"""Operators' commands lose no edit when they overlap, and work at the first try with an etcd member down."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


def test_overlapping_additions_and_removals_all_take_effect(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings={"controller.rebalance_delay": "1h"})
    original_names = cluster.list_names("storage")

    def run_commands(commands):
        with ThreadPoolExecutor(len(commands)) as executor:
            list(executor.map(lambda arguments: cluster.run_command("node", *arguments), commands))

    run_commands([("add", f"storage-{site}3", "--site", site) for site in "abc"])
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["up"] * 9, "nine nodes are up")
    run_commands([("add", f"storage-{site}4", "--site", site) for site in "abc"]
                 + [("remove", f"storage-{site}3") for site in "abc"])
    expected_names = sorted(original_names + [f"storage-{site}4" for site in "abc"])
    assert sorted(cluster.list_names("storage")) == expected_names
    process_file = (cluster.directory / "controller-a/process.toml").read_text()
    assert all(name in process_file for name in expected_names) and "storage-a3" not in process_file


def test_users_are_created_with_an_etcd_member_of_each_site_down(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0)
    cluster.pause_processes("etcd-a1", "etcd-a2")
    cluster.kill_processes("etcd-b1", "etcd-c1")
    wait_until(lambda: cluster.run_command("user", "list", check=False).returncode == 0, "etcd has a leader")
    # A command picks its first member at random.
    passwords = {name: cluster.run_command("user", "create", name).stdout.strip() for name in "abcdefghij"}
    assert "already exists" in cluster.run_command("user", "create", "a", check=False).stderr
    assert all(passwords.values()) and len(cluster.run_command("user", "list").stdout.splitlines()) == 11


def test_node_that_etcd_does_not_have_can_be_replaced(create_cluster):
    """As after a replacement that was interrupted between the removal from etcd and that from the cluster file."""
    cluster = create_cluster(nodes_per_site=2, replicas=0)
    with (cluster.directory / "cluster.toml").open("a") as file:
        file.write('\n[[storage]]\nname = "storage-a3"\nsite = "a"\nhost = "127.254.254.3"\n')
    cluster.change_processes("node", "replace", "storage-a3", "storage-a4")
    assert cluster.list_names("storage", "a") == ["storage-a1", "storage-a2", "storage-a4"]


def test_node_replacement_resumes_after_its_edit_of_the_cluster_file(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0)
    cluster_file = cluster.directory / "cluster.toml"
    cluster.change_processes("node", "add", "storage-a9", "--site", "a")
    extended_text = cluster_file.read_text()
    cluster.run_command("node", "drain", "storage-a9")
    cluster.change_processes("node", "remove", "storage-a9")
    # The state after an interruption: the file lists the node, which is still removed and has a revoked certificate.
    cluster_file.write_text(extended_text)
    cluster.expected_names.discard("storage-a1")
    cluster.run_command("node", "replace", "storage-a1", "storage-a9", timeout_s=120)
    assert cluster.list_names("storage", "a") == ["storage-a2", "storage-a9"]
    cluster.wait_until_healthy()
