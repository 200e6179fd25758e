"""Adding, replacing and removing log nodes, under load."""

LOG_NODES = [f"log-{site}{number}" for number in (1, 2, 3) for site in "abc"]


def wait_for_log_segment(cluster, **expected_fields):
    cluster.wait_for_status(lambda status: expected_fields.items() <= status["log_segment"].items(),
                            f"the log segment has {expected_fields}")


def switch_writer(cluster, load):
    cluster.wait_until_healthy()
    cluster.run_command("switchover")
    load.wait_for_commits()


def test_cluster_gains_and_loses_log_nodes(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=2)
    load = start_load(cluster.dsn)
    for name in LOG_NODES:
        result = cluster.change_processes("node", "add", name, "--site", name[4], "--role", "log")
        assert ("needs 3 log nodes in each site" in result.stdout) == (name != LOG_NODES[-1])
    wait_for_log_segment(cluster, live_voter_count=9, is_in_use=False)
    assert "NOT IN USE until the next `hexad switchover`" in cluster.run_command("status").stdout
    switch_writer(cluster, load)
    wait_for_log_segment(cluster, is_in_use=True)
    assert not any(node["full_copy_count"] for node in cluster.get_status()["nodes"] if node["is_log_node"])

    cluster.run_command("node", "drain", "--log-nodes")
    wait_for_log_segment(cluster, should_be_used=False)
    assert "drain it first" in cluster.run_command("node", "remove", "log-b2", check=False).stderr
    switch_writer(cluster, load)
    wait_for_log_segment(cluster, voter_count=0, is_in_use=False)
    cluster.change_processes("node", "remove", "log-b2")
    cluster.kill_processes("log")
    load.wait_for_commits()
    load.finish_and_verify()


def test_switchover_fails_if_drained_log_nodes_stay_in_use(create_cluster):
    cluster = create_cluster(nodes_per_site=2, log_nodes=True, settings={"server.silence_timeout": "20s"})
    wait_for_log_segment(cluster, live_voter_count=9, is_in_use=True)
    cluster.run_command("node", "drain", "--log-nodes")
    # Three copies are a read quorum for the successor, but no write quorum for the distribution.
    stalled_nodes = ["storage-b1", "storage-c1", "storage-c2"]
    cluster.run_command("local", "pause", *stalled_nodes)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE undistributed (id int)")
    result = cluster.run_command("switchover", check=False)
    assert result.returncode == 1 and "commits still use the drained log nodes" in result.stderr, result
    cluster.run_command("local", "resume", *stalled_nodes)
    cluster.wait_until_healthy()
    cluster.run_command("switchover")
    wait_for_log_segment(cluster, is_in_use=False)


def test_log_voters_are_rebuilt_and_replaced(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=2, log_nodes=True)
    assert cluster.list_names("storage")[6:] == LOG_NODES
    wait_for_log_segment(cluster, live_voter_count=9, is_in_use=True)
    load = start_load(cluster.dsn)
    cluster.wipe_processes("log-a1")
    cluster.kill_processes("log-b1")
    wait_for_log_segment(cluster, live_voter_count=7)
    assert "7/9 voters live; not log-a1, log-b1" in cluster.run_command("status").stdout
    assert "hexad_controller_log_segment_in_use 1\n" in cluster.fetch_metrics("controller-a")
    cluster.start_processes("log-a1")
    cluster.change_processes("node", "replace", "log-b1", "log-b4")
    wait_for_log_segment(cluster, live_voter_count=9)
    cluster.run_command("status", "--wait", 60)

    # Commits now need both new voters.
    cluster.kill_processes("log-a2", "log-b2", "log-c1", "log-c2", "log-c3")
    load.wait_for_commits()
    cluster.kill_processes("log-b4")
    cluster.wait_for_status(lambda status: not status["is_writable"] and "log-b4" in status["blocking_nodes"],
                            "writes are refused")
    assert "Blocked segments  log\n" in cluster.run_command("status").stdout
    cluster.start_processes("log")
    load.wait_for_commits()
    load.finish_and_verify()
    cluster.verify_copies()
