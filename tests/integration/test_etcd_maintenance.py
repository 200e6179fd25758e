"""Moving, renaming and adding etcd members leaves exactly the voters of the cluster file, and stops no process."""

import http.client
import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT_S, wait_until
from harness.etcd import send_to_etcd
from test_etcd_members import SITE_C, SMALL_FLAGS, create_user, list_identities, list_users, wait_for_members


@pytest.fixture
def etcd_cluster(create_cluster):
    cluster = create_cluster(**SMALL_FLAGS)
    wait_for_members(cluster)
    return cluster


def list_voters(cluster):
    """Returns each voter's name and peer URL."""
    return sorted(tuple(line.split("\t")[1:]) for line in list_identities(cluster))


def list_configured_voters(cluster):
    members = map(cluster.get_process_config, cluster.list_names("etcd"))
    return sorted((member["name"], f"https://{member['host']}:{member['peer_port']}") for member in members)


def wait_for_configured_voters(cluster):
    wait_for_members(cluster, cluster.list_names("etcd"))
    wait_until(lambda: list_voters(cluster) == list_configured_voters(cluster), "etcd has the configured voters")


def move_member(cluster, name, new_name=None):
    """Changes both addresses of a member in the cluster file, by exchanging its ports."""
    member = cluster.get_process_config(name)
    ports = {str(member["port"]): str(member["peer_port"]), str(member["peer_port"]): str(member["port"])}
    cluster_file = cluster.directory / "cluster.toml"
    text = re.sub(r"(?<=port = )\d+", lambda port: ports.get(port[0], port[0]), cluster_file.read_text())
    cluster_file.write_text(text.replace(name, new_name or name))


def copy_as_former_host(cluster, name, directory, has_data):
    """Returns a copy of the stopped member's directory, as after a reboot, on a host address of its own."""
    shutil.copytree(cluster.directory / name, directory)
    if not has_data:
        shutil.rmtree(directory / "data")
    config_file = directory / "process.toml"
    name_line = f'\nname = "{name}"\n'
    host_lines = 'host = "127.254.254.1"\nmetrics_host = "127.254.254.1"\n'
    config_file.write_text(config_file.read_text().replace(name_line, name_line + host_lines))
    return directory


@pytest.mark.parametrize("new_name", ["etcd-c3", "etcd-c4"])
@pytest.mark.parametrize("has_data", [True, False], ids=["with data", "empty"])
def test_former_host_of_a_replaced_member_is_refused(etcd_cluster, tmp_path, new_name, has_data):
    cluster = etcd_cluster
    cluster.kill_processes("etcd-c3")
    former_directory = copy_as_former_host(cluster, "etcd-c3", tmp_path / "former", has_data)
    move_member(cluster, "etcd-c3", new_name)
    cluster.change_processes("member", "replace", new_name)
    wait_for_configured_voters(cluster)
    identities = list_identities(cluster)

    result = subprocess.run([cluster.binary, "etcd", "--dir", former_directory], capture_output=True, text=True,
                            timeout=DEFAULT_TIMEOUT_S)
    assert result.returncode == 1 and "etcd-c3 has been replaced" in result.stderr
    assert list_identities(cluster) == identities
    assert not has_data or (former_directory / "data/member/wal").exists()


def test_renamed_site_keeps_the_number_of_voters(etcd_cluster):
    cluster = etcd_cluster
    cluster.kill_processes(*SITE_C)
    for number, name in enumerate(SITE_C, 4):
        move_member(cluster, name, f"etcd-c{number}")
    # As in a deployment, the command starts no member. Repeating it changes nothing.
    cluster_file = cluster.directory / "cluster.toml"
    local_text = cluster_file.read_text()
    cluster_file.write_text(re.sub(r"\[local]\n[^[]*", "", local_text))
    for name in ("etcd-c4", "etcd-c4", "etcd-c5", "etcd-c6", "etcd-c6"):
        cluster.run_command("member", "replace", name)
        # With 7, the majority would be lower than the start rule assumes.
        assert len(list_identities(cluster)) >= 8
    cluster_file.write_text(local_text)
    cluster.start_processes("etcd")
    wait_for_configured_voters(cluster)


def test_replacement_removes_the_dead_one_of_several_unlisted_voters(etcd_cluster):
    cluster = etcd_cluster
    names = [line.split("\t")[1] for line in cluster.run_command("member", "list").stdout.splitlines()]
    live_name, dead_name = names[0], names[-1]
    cluster.kill_processes(dead_name)
    cluster_file = cluster.directory / "cluster.toml"
    local_text = cluster_file.read_text()
    try:
        for name in (live_name, dead_name):
            move_member(cluster, name, name + "-new")
        # As in a deployment, the command starts no member.
        cluster_file.write_text(re.sub(r"\[local]\n[^[]*", "", cluster_file.read_text()))
        cluster.run_command("member", "replace", dead_name + "-new")
    finally:
        cluster_file.write_text(local_text)
    wait_until(lambda: len(list_voters(cluster)) == 8, "a voter has been removed")
    assert {name for name, _ in list_voters(cluster)} == set(names) - {dead_name}


def test_restarted_member_registers_its_new_peer_address(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    for name, stop_member in (("etcd-a1", cluster.stop_processes), ("etcd-b1", cluster.cut_power)):
        stop_member(name)
        move_member(cluster, name)
        cluster.run_command("init")
        cluster.start_processes(name)
        wait_for_configured_voters(cluster)
    assert "committed" in list_users(cluster)


def test_status_reports_a_voter_that_the_cluster_file_lacks(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0)
    peer_url = "https://127.254.254.2:7402"
    _, reply = send_to_etcd(cluster, "admin", "port", "POST", "/v3/cluster/member/add", {"peerURLs": [peer_url]})
    result = cluster.run_command("status", "--wait", 10, check=False)
    assert result.returncode == 1 and peer_url in result.stdout
    send_to_etcd(cluster, "admin", "port", "POST", "/v3/cluster/member/remove",
                 {"ID": json.loads(reply)["member"]["ID"]})
    cluster.run_command("status", "--wait", DEFAULT_TIMEOUT_S)


def test_failover_works_after_every_member_has_moved(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    for name in cluster.list_names("etcd"):
        cluster.stop_processes(name)
        move_member(cluster, name)
        cluster.run_command("init")
        cluster.start_processes(name)
        wait_for_configured_voters(cluster)
        # A real move takes longer than the period in which a process reads the members' addresses.
        address = "{host}:{port}".format(**cluster.get_process_config(name))
        for server in cluster.list_names("server"):
            wait_until(lambda: address in cluster.read_log(server), f"{server} has the new address of {name}")
    writer = cluster.wait_for_writer()
    cluster.kill_processes(writer)
    cluster.wait_for_writer(excluded_name=writer)


def test_members_outlive_their_marker_directories(etcd_cluster):
    cluster = etcd_cluster
    pids = [cluster.get_pid(name) for name in cluster.list_names("etcd")]
    # The marker directory is the working directory of the supervisor's child.
    children = [Path(f"/proc/{pid}/task").glob("*/children") for pid in pids]
    directories = [Path(f"/proc/{''.join(map(Path.read_text, files)).strip()}/cwd").resolve() for files in children]
    for directory in directories:
        # A member may be writing its marker.
        renamed_directory = directory.rename(directory.with_name(directory.name + ".removed"))
        shutil.rmtree(renamed_directory)
    create_user(cluster, "committed")
    wait_until(lambda: all((directory / "etcd_marker").exists() for directory in directories), "the markers are back")
    # More requests at once than a member has idle connections to its etcd.
    commands = [subprocess.Popen([cluster.binary, "status", "--json", "--dir", cluster.directory],
                                 stdout=subprocess.DEVNULL) for _ in range(8)]
    assert [command.wait() for command in commands] == [0] * 8
    wait_for_members(cluster)
    assert [cluster.get_pid(name) for name in cluster.list_names("etcd")] == pids

    # With their new markers, a bare majority starts.
    cluster.kill_processes("etcd")
    cluster.start_processes(*cluster.list_names("etcd")[:5])
    wait_until(lambda: "committed" in list_users(cluster), "five members serve")


def delete_member_tables(cluster, name_pattern):
    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(re.sub(rf'\[\[etcd]]\n[^[]*"{name_pattern}"[^[]*', "", cluster_file.read_text()))


def read_process_files(cluster):
    return {path: path.read_text() for path in cluster.directory.glob("*/process.toml")}


def test_cluster_file_with_fewer_members_than_voters_is_refused(etcd_cluster):
    cluster = etcd_cluster
    cluster.kill_processes("etcd-c2", "etcd-c3")
    process_files = read_process_files(cluster)
    delete_member_tables(cluster, "etcd-c[23]")
    cluster_text = (cluster.directory / "cluster.toml").read_text()
    for command in (["init"], ["node", "add", "storage-a9", "--site", "a"], ["node", "remove", "storage-a1"],
                    ["certificates", "renew"]):
        result = cluster.run_command(*command, check=False)
        assert result.returncode == 1 and "7 [[etcd]] tables, but etcd has 9 voters" in result.stderr, command
    assert read_process_files(cluster) == process_files
    assert (cluster.directory / "cluster.toml").read_text() == cluster_text

    # This command removes the voters too.
    cluster.change_processes("member", "replace", "etcd-c1")
    wait_for_configured_voters(cluster)
    cluster.run_command("init")


def test_shrinking_a_bare_majority_removes_dead_voters_first(etcd_cluster):
    cluster = etcd_cluster
    names = [line.split("\t")[1] for line in cluster.run_command("member", "list").stdout.splitlines()]
    live_name, dead_name, replaced_name = names[0], names[5], names[6]
    cluster.kill_processes(*names[5:])
    create_user(cluster, "committed")
    cluster_file = cluster.directory / "cluster.toml"
    local_text = cluster_file.read_text()
    cluster.expected_names.discard(live_name)
    # etcd 3.4 ends like this if it is asked for its status between its removal and its exit.
    cluster.allow_log_pattern("failed to find local ID in cluster members|etcd exited with status 2")
    try:
        delete_member_tables(cluster, f"(?:{live_name}|{dead_name})")
        # As in a deployment, the command starts no member.
        cluster_file.write_text(re.sub(r"\[local]\n[^[]*", "", cluster_file.read_text()))
        cluster.run_command("member", "replace", replaced_name)
    finally:
        cluster_file.write_text(local_text)
    create_user(cluster, "after_removal")
    assert {name for name, _ in list_voters(cluster)} == set(names) - {live_name, dead_name, replaced_name}


def test_local_start_returns_after_an_empty_member_has_joined(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    for name in cluster.list_names("etcd"):
        cluster.wipe_processes(name)
        cluster.start_processes(name)
        member = cluster.get_process_config(name)
        connection = http.client.HTTPConnection(member["host"], member["metrics_port"], timeout=DEFAULT_TIMEOUT_S)
        connection.request("GET", "/metrics")
        assert connection.getresponse().status == 200, name
    wait_for_configured_voters(cluster)
    assert "committed" in list_users(cluster)


def test_table_of_a_member_that_never_joined_can_be_deleted_while_etcd_answers(etcd_cluster):
    cluster = etcd_cluster
    cluster_file = cluster.directory / "cluster.toml"
    original_text = cluster_file.read_text()
    extended_text = original_text + '[[etcd]]\nname = "etcd-a4"\nsite = "a"\nhost = "127.254.254.3"\n'
    for text in (extended_text, original_text, extended_text):
        cluster_file.write_text(text)
        cluster.run_command("init")
    cluster.kill_processes("etcd")
    cluster_file.write_text(original_text)
    result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and "9 [[etcd]] tables instead of 10" in result.stderr


def test_revoked_member_loses_its_identity(etcd_cluster):
    cluster = etcd_cluster
    identities = list_identities(cluster)
    cluster.change_processes("certificates", "revoke", "etcd-c3")
    wait_for_configured_voters(cluster)
    assert [line.split("\t")[1] for line in identities - list_identities(cluster)] == ["etcd-c3"]


def test_revocations_in_a_row_keep_a_majority(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    # As in a deployment, the command starts no member.
    cluster_file = cluster.directory / "cluster.toml"
    local_text = cluster_file.read_text()
    cluster_file.write_text(re.sub(r"\[local]\n[^[]*", "", local_text))
    # etcd 3.4 ends like this if it is asked for its status between its removal and its exit.
    cluster.allow_log_pattern("failed to find local ID in cluster members|etcd exited with status 2")
    for name in (*SITE_C, "etcd-b3"):
        cluster.expected_names.discard(name)
        cluster.run_command("certificates", "revoke", name)
    result = cluster.run_command("certificates", "revoke", "etcd-b2", check=False)
    cluster_file.write_text(local_text)
    assert result.returncode == 1 and "etcd-b2 still votes" in result.stderr
    wait_until(lambda: "committed" in list_users(cluster), "five members serve")


def test_metrics_port_passes_only_metrics_and_health_to_etcd(etcd_cluster):
    def send_request(method, path):
        connection = http.client.HTTPConnection(member["host"], member["metrics_port"], timeout=DEFAULT_TIMEOUT_S)
        connection.request(method, path, "{}")
        response = connection.getresponse()
        return response.status, response.read().decode()

    member = etcd_cluster.get_process_config("etcd-a1")
    metrics = etcd_cluster.fetch_metrics("etcd-a1")
    names = re.findall(r"^# TYPE (\S+)", metrics, re.M)
    assert {"etcd_server_has_leader", "hexad_certificate_expiry_timestamp_seconds"} <= set(names)
    assert len(names) == len(set(names))
    wait_until(lambda: send_request("GET", "/health")[0] == 200, "the member is healthy")
    for path in ("/v3/cluster/member/list", "/metrics/../v3/cluster/member/list", "/debug/vars"):
        assert send_request("POST", path)[0] == 404
