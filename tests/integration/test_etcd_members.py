"""etcd keeps every committed write, whatever happens to its members' disks. A SQL user stands for such a write."""

import base64
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT_S, Cluster, wait_until
from harness.etcd import send_to_etcd

SITE_A, SITE_B, SITE_C = ([f"etcd-{site}{number}" for number in "123"] for site in "abc")
ALL_MEMBERS = SITE_A + SITE_B + SITE_C
SMALL_FLAGS = {"no_servers": True, "nodes_per_site": 2, "replicas": 0}


def wait_for_members(cluster, names=ALL_MEMBERS):
    cluster.wait_for_status(lambda status: not set(names) & set(status["unhealthy_etcd_members"]),
                            f"{names} have a leader")


def create_user(cluster, name):
    """The command gives up if an election outlasts it, and may then have created the user."""
    wait_until(lambda: cluster.run_command("user", "create", name, check=False) and name in list_users(cluster),
               f"the user {name} exists")


def list_users(cluster):
    return re.findall(r"^\S+", cluster.run_command("user", "list", check=False).stdout, re.M)


def list_identities(cluster):
    return set(cluster.run_command("member", "list").stdout.splitlines())


def take_snapshot(cluster, names, snapshot_directory):
    cluster.pause_processes(*names)
    for name in names:
        shutil.copytree(cluster.directory / name / "data", snapshot_directory / name)
    cluster.resume_processes(*names)


def restore_snapshot(cluster, names, snapshot_directory, in_place=False):
    for name in names:
        if not in_place:
            shutil.rmtree(cluster.directory / name / "data")
        shutil.copytree(snapshot_directory / name, cluster.directory / name / "data", dirs_exist_ok=True)


def assert_members_wait(cluster, expected_text):
    """Several elections would fit into the time for which this watches."""
    cluster.wait_for_status(lambda status: expected_text in status["etcd_wait"], f"status says {expected_text!r}")
    time.sleep(2)
    assert set(cluster.get_status()["unhealthy_etcd_members"]) == set(ALL_MEMBERS)


@pytest.fixture
def etcd_cluster(create_cluster):
    cluster = create_cluster(**SMALL_FLAGS)
    wait_for_members(cluster)
    cluster.kill_processes("storage", "controller")
    return cluster


@pytest.mark.parametrize("restoration", ["after a power loss", "as a copy", "in place"])
def test_restored_site_cannot_outvote_the_members_with_a_write(etcd_cluster, tmp_path, restoration):
    cluster = etcd_cluster
    take_snapshot(cluster, SITE_C, tmp_path)
    cluster.kill_processes(*SITE_B, "etcd-a3")
    create_user(cluster, "committed")
    # The marker follows the log at intervals. Only a restoration in place depends on its position.
    time.sleep(1)
    cluster.cut_power("etcd-a1", "etcd-a2")
    (cluster.cut_power if restoration == "after a power loss" else cluster.kill_processes)(*SITE_C)
    restore_snapshot(cluster, SITE_C, tmp_path, in_place=restoration == "in place")

    # Four verified members and three restored ones run, and none has the write.
    cluster.start_processes(*SITE_B, "etcd-a3", *SITE_C)
    assert_members_wait(cluster, "1 more of the members etcd-a1, etcd-a2")
    cluster.start_processes("etcd-a2")
    wait_for_members(cluster, set(ALL_MEMBERS) - {"etcd-a1"})
    assert "committed" in list_users(cluster)
    cluster.start_processes("etcd-a1")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster)


def test_power_loss_everywhere_keeps_writes_and_identities(create_cluster):
    cluster = create_cluster()
    identities = list_identities(cluster)
    for index in range(2):
        create_user(cluster, f"user{index}")
        cluster.cut_power("all")
        cluster.bring_up()
    assert {"user0", "user1"} <= set(list_users(cluster))
    # Only a member that starts over a second after the eighth gets a new identity.
    assert len(identities - list_identities(cluster)) <= 2
    assert "starts in term" in "".join(map(cluster.read_log, ALL_MEMBERS))


def test_crashed_members_need_only_a_majority(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    cluster.kill_processes("etcd")
    cluster.start_processes(*SITE_A, "etcd-b1", "etcd-b2")
    wait_until(lambda: "committed" in list_users(cluster), "five members serve")


def test_rebooted_member_rejoins_a_bare_majority_with_new_identity(etcd_cluster, tmp_path):
    cluster = etcd_cluster
    take_snapshot(cluster, ["etcd-a1"], tmp_path)
    cluster.kill_processes(*SITE_C)
    # The second time its disk also has an identity that etcd has removed.
    for _ in range(2):
        wait_for_members(cluster, SITE_A + SITE_B)
        identities = list_identities(cluster)
        cluster.cut_power("etcd-a1")
        restore_snapshot(cluster, ["etcd-a1"], tmp_path)
        cluster.start_processes("etcd-a1")
        wait_for_members(cluster, SITE_A + SITE_B)
        (new_identity,) = list_identities(cluster) - identities
        assert "etcd-a1" in new_identity and len(list_identities(cluster)) == 9
    assert (cluster.directory / "etcd-a1/data/member.retired/wal").exists()


def test_declaring_a_site_lost_ends_the_wait(create_cluster):
    cluster = create_cluster()
    cluster.open_connection().execute("CREATE TABLE kept (id int); INSERT INTO kept VALUES (7)")
    cluster.cut_power("all")
    cluster.start_processes("site-a", "site-b")
    assert_members_wait(cluster, "2 more of the members etcd-c1, etcd-c2, etcd-c3")
    first_line = cluster.run_command("status").stdout.splitlines()[0]
    assert "`hexad node declare-lost site-c`, which can lose acknowledged commits" in first_line
    assert "etcd-b1 is running" in cluster.run_command("node", "declare-lost", "etcd-b1", check=False).stderr

    cluster.run_command("node", "declare-lost", "site-c")
    cluster.wait_for_writer()
    assert cluster.open_connection().execute("SELECT id FROM kept").fetchall() == [(7,)]


def test_empty_and_damaged_members_count_as_lost(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    cluster.cut_power("etcd")
    cluster.wipe_processes(*SITE_C)
    (wal_file,) = (cluster.directory / "etcd-b1/data/member/wal").glob("*.wal")
    with wal_file.open("r+b") as file:
        file.seek(file.read().index(b"/hexad/users/committed"))
        file.write(b"?")
    cluster.start_processes("etcd")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster) and len(list_identities(cluster)) == 9
    assert "is damaged at offset" in cluster.read_log("etcd-b1")


def test_supervisors_that_crash_during_the_recovery_lose_nothing(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    cluster.cut_power("etcd")
    for delay_s in (0.1, 0.3, 0.6, 1.0, 1.5):
        command = subprocess.Popen([cluster.binary, "local", "start", "etcd", "--dir", cluster.directory])
        wait_until(lambda: all(map(cluster.get_pid, ALL_MEMBERS)), "the members run", period_s=0.01)
        command.kill()
        command.wait()
        time.sleep(delay_s)
        # Only the supervisors, which take etcd with them.
        for name in ALL_MEMBERS:
            os.kill(cluster.get_pid(name), signal.SIGKILL)
        wait_until(lambda: not any(map(cluster.get_pid, ALL_MEMBERS)), "the supervisors have exited")
    cluster.start_processes("etcd")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster) and len(list_identities(cluster)) == 9


def test_redeployed_bootstrap_file_does_not_revive_an_identity(etcd_cluster):
    cluster = etcd_cluster
    identities = list_identities(cluster)
    cluster.wipe_processes("etcd-a1")
    (cluster.directory / "etcd-a1/bootstrap").touch()
    cluster.start_processes("etcd-a1")
    wait_for_members(cluster)
    (new_identity,) = list_identities(cluster) - identities
    assert "etcd-a1" in new_identity


def test_renamed_member_leaves_no_voter_that_would_block_a_recovery(etcd_cluster):
    cluster = etcd_cluster
    create_user(cluster, "committed")
    cluster.kill_processes("etcd-c3")
    member = cluster.get_process_config("etcd-c3")
    cluster_file = cluster.directory / "cluster.toml"
    # Its two ports are swapped, so that its peer address changes too.
    swapped_ports = {str(member["port"]): str(member["peer_port"]), str(member["peer_port"]): str(member["port"])}
    text = re.sub(r"(?<=port = )\d+", lambda port: swapped_ports.get(port[0], port[0]), cluster_file.read_text())
    cluster_file.write_text(text.replace("etcd-c3", "etcd-c4"))
    cluster.change_processes("member", "replace", "etcd-c4")
    wait_for_members(cluster, cluster.list_names("etcd"))
    assert len(list_identities(cluster)) == 9
    cluster.cut_power("etcd")
    cluster.start_processes("etcd")
    wait_until(lambda: "committed" in list_users(cluster), "etcd has recovered")


def test_site_redeployed_in_isolation_cannot_outvote_the_members_with_a_write(etcd_cluster):
    cluster = etcd_cluster
    cluster.kill_processes(*SITE_B, "etcd-a3")
    create_user(cluster, "committed")
    cluster.kill_processes("etcd-a1", "etcd-a2")
    cluster.wipe_processes(*SITE_C)
    for name in SITE_C:
        (cluster.directory / name / "bootstrap").touch()
    cluster.start_processes(*SITE_C)

    # Four verified members and three empty ones run, and none has the write.
    cluster.start_processes(*SITE_B, "etcd-a3")
    assert_members_wait(cluster, "")
    cluster.start_processes("etcd-a1", "etcd-a2")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster)


def write_etcd_script(path: Path, body: str) -> Path:
    path.write_text(f'#!/bin/bash\n{body}\nexec {shutil.which("etcd")} "$@"\n')
    path.chmod(0o755)
    return path


@pytest.fixture
def create_stopped_cluster(tmp_path):
    """Takes the body of a script that runs before etcd."""
    def create(script_body):
        cluster.settings["etcd.binary"] = str(write_etcd_script(tmp_path / "etcd", script_body))
        return cluster

    cluster = Cluster(tmp_path / "cluster", **SMALL_FLAGS)
    yield create
    cluster.destroy_cluster()


def start_member(cluster, name, cleanup):
    """As in a deployment, since `local up` permits another founding by itself."""
    command = [cluster.binary, "etcd", "--dir", cluster.directory / name]
    process = cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    cleanup.callback(process.kill)
    return process


FIRST_START_FAILURES = [
    pytest.param("exit 1", id="before it has a log"),
    pytest.param(
        f'"{shutil.which("etcd")}" "$@" & until [[ -d ${{2#*=}}/member/wal ]]; do sleep 0.01; done; kill -9 $!; exit 1',
        id="after it has created its log"),
]


@pytest.mark.parametrize("failure", FIRST_START_FAILURES)
def test_first_starts_that_fail_in_any_order_can_be_repeated(create_stopped_cluster, tmp_path, failure):
    """Each member's first etcd fails. A member that exits is started again, as by a service manager."""
    def restart_until_founded():
        for name, process in processes.items():
            if process.poll() is not None:
                assert process.returncode == 1 and name not in restarted_names, name
                restarted_names.add(name)
                processes[name] = start_member(cluster, name, cleanup)
        return not cluster.get_status()["unhealthy_etcd_members"] and not list(cluster.directory.glob("*/bootstrap"))

    cluster = create_stopped_cluster("exit 1")
    with pytest.raises(AssertionError, match="--version` failed"):
        cluster.bring_up()
    write_etcd_script(tmp_path / "etcd", f"[[ $1 == --version ]] || ! mkdir {tmp_path}/failed$1 || {{ {failure}; }}")
    with contextlib.ExitStack() as cleanup:
        restarted_names = set()
        processes = {name: start_member(cluster, name, cleanup) for name in ALL_MEMBERS}
        wait_until(restart_until_founded, "every member has a leader")
        assert [process.poll() for process in processes.values()] == [None] * 9
        assert restarted_names and len(list(tmp_path.glob("failed*"))) == len(list_identities(cluster)) == 9


@pytest.mark.parametrize("failure", FIRST_START_FAILURES)
def test_failed_first_starts_can_be_repeated(create_stopped_cluster, tmp_path, failure):
    def start_members():
        return [start_member(cluster, name, cleanup) for name in ALL_MEMBERS]

    cluster = create_stopped_cluster("exit 1")
    with pytest.raises(AssertionError, match="--version` failed"):
        cluster.bring_up()
    with contextlib.ExitStack() as cleanup:
        # A founder waits for a majority, so all nine fail only if none does before all have launched etcd.
        barrier = f"echo >> {tmp_path}/launches; until (($(wc -l < {tmp_path}/launches) == 9)); do sleep 0.05; done"
        write_etcd_script(tmp_path / "etcd", f"[[ $1 == --version ]] || {{ {barrier}; {failure}; }}")
        assert [process.wait(DEFAULT_TIMEOUT_S) for process in start_members()] == [1] * 9
        write_etcd_script(tmp_path / "etcd", "")
        processes = start_members()
        wait_for_members(cluster)
        assert [process.poll() for process in processes] == [None] * 9
    assert not list(cluster.directory.glob("*/bootstrap"))


def test_failed_join_is_repeated(create_stopped_cluster, tmp_path):
    """Also after status 0, with which etcd reports that its identity has been removed."""
    cluster = create_stopped_cluster(f"""
        [[ $1 == --version ]] || for status in 0 1; do rm {tmp_path}/exit_$status && exit $status; done 2>/dev/null""")
    cluster.bring_up()
    wait_for_members(cluster)
    cluster.cut_power("etcd-a1")
    for status in (0, 1):
        (tmp_path / f"exit_{status}").touch()
    cluster.start_processes("etcd-a1")
    wait_for_members(cluster)
    assert cluster.read_log("etcd-a1").count("trying again") >= 2 and len(list_identities(cluster)) == 9


def test_flags_follow_the_version_of_etcd(create_stopped_cluster):
    """The script reports version 3.7, refuses the flags that it has removed, and translates its new one."""
    cluster = create_stopped_cluster('''
        [[ $1 != --version ]] || { echo "etcd Version: 3.7.0"; exit; }
        [[ $* != *--experimental-* && $* != *--snapshot-count* ]] || exit 2
        set -- "${@/--peer-skip-/--experimental-peer-skip-}"''')
    cluster.bring_up()
    wait_for_members(cluster)


def test_logs_with_several_files_and_snapshots_are_read(create_stopped_cluster, tmp_path):
    """Three members, which take a snapshot after a few entries. etcd starts a new file after 64 MB."""
    cluster = create_stopped_cluster("exit 1")
    with pytest.raises(AssertionError, match="--version` failed"):
        cluster.bring_up()
    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(re.sub(r'\[\[etcd]]\n[^[]*"etcd-.[23]"[^[]*', "", cluster_file.read_text()))
    write_etcd_script(tmp_path / "etcd", 'set -- "${@/--snapshot-count=*/--snapshot-count=5}"')
    cluster.bring_up()
    members = cluster.list_names("etcd")
    assert len(members) == 3
    wait_for_members(cluster, members)
    cluster.kill_processes("storage", "controller")
    value = base64.b64encode(bytes(1_000_000)).decode()
    wait_until(lambda: send_to_etcd(cluster, "admin", "port", "POST", "/v3/kv/put", {"key": "YQ==", "value": value})
               and len(list(cluster.directory.glob("etcd-*/data/member/wal/*.wal"))) >= 6,
               "each member has two files", period_s=0)

    for index, kill in enumerate((cluster.cut_power, cluster.kill_processes, cluster.cut_power)):
        create_user(cluster, f"user{index}")
        kill("etcd")
        # After a crash the markers let two start without the third.
        started_members = members if kill == cluster.cut_power else members[:2]
        cluster.start_processes(*started_members)
        wait_for_members(cluster, started_members)
        cluster.start_processes("etcd")
        wait_for_members(cluster, members)
    assert {"user0", "user1", "user2"} <= set(list_users(cluster))
    assert not any("damaged" in cluster.read_log(name) for name in members)


def test_unsupported_etcd_is_named(create_stopped_cluster):
    cluster = create_stopped_cluster('echo "etcd Version: 3.3.25"; exit')
    with pytest.raises(AssertionError, match="expected etcd 3.4 or a later 3.x"):
        cluster.bring_up()
    assert len(list(cluster.directory.glob("*/bootstrap"))) == 9
