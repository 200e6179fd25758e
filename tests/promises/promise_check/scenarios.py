"""Faults on a healthy cluster, for which the promises determine whether writes succeed."""

import random
import time
from collections.abc import Callable

from .cluster import SITES
from .disk_faults import damage_last_wal_group, exchange_snapshots, restore_snapshots, take_snapshots
from .history import Requirement
from .runbook import Operator

Scenario = Callable[[Operator, random.Random], None]

_SILENCE_TIMEOUT = 1.5


def expect_commits(operator: Operator, promise: str, situation: str, duration: float) -> None:
    """Writes must succeed at once, and again after `duration`, when the cluster has reacted to the fault."""
    operator.expect_commit(promise, situation)
    with operator.expect(promise, f"{situation}, after the first commit", Requirement.AVAILABLE):
        time.sleep(duration)
        operator.wait_for_commit()
    operator.expect_commit(promise, situation)


def lose_site(operator: Operator, generator: random.Random) -> None:
    cluster = operator.cluster
    site = generator.choice([cluster.processes[operator.get_writer()].site, generator.choice(SITES)])
    action = generator.choice(["kill", "cut_power", "pause"] + (["partition"] * 2 if cluster.namespaces else []))
    if action == "partition":
        cluster.require_command("local", "partition", site)
    else:
        cluster.apply_action(action, cluster.select_names(site=site))
    expect_commits(operator, "P2", f"{action} of a site", generator.uniform(2, 8))
    if action == "partition":
        cluster.require_command("local", "heal")


def lose_site_and_node(operator: Operator, generator: random.Random) -> None:
    cluster = operator.cluster
    site, other_site = generator.sample(SITES, 2)
    cluster.apply_action("kill", cluster.select_names(site=site))
    time.sleep(generator.choice([0, 0, 7]))
    writer = [operator.get_writer()] if generator.random() < 0.5 else []
    cluster.apply_action("kill", [generator.choice(cluster.select_names("storage", other_site)), *writer])
    expect_commits(operator, "P2", "repair after a kill of a site and a node", 1)


def lose_write_quorum(operator: Operator, generator: random.Random) -> None:
    """Leaves one site and a single other storage node, so that repair cannot build a fourth copy."""
    cluster = operator.cluster
    site, other_site = generator.sample(SITES, 2)
    action = generator.choice(["kill", "pause"])
    cluster.apply_action(
        action, cluster.select_names("storage", site) + cluster.select_names("storage", other_site)[1:]
    )
    # No write that begins now can reach four copies, whether or not the writer has noticed.
    with operator.expect("P2", f"{action} of all but three copies", Requirement.REFUSING):
        time.sleep((_SILENCE_TIMEOUT + 4) * operator.time_scale)


def lose_writer(operator: Operator, generator: random.Random) -> None:
    action = generator.choice(["kill", "pause"])
    operator.cluster.apply_action(action, [operator.get_writer()])
    expect_commits(operator, "P3", f"{action} of the writer", 3 if action == "pause" else 0)


def lose_etcd(operator: Operator, generator: random.Random) -> None:
    operator.cluster.apply_action(generator.choice(["kill", "pause"]), operator.cluster.select_names("etcd"))
    expect_commits(operator, "P2", "etcd down", 4)


def move_copies(operator: Operator, generator: random.Random) -> None:
    node = generator.choice(operator.cluster.select_nodes(are_log_nodes=False))
    with operator.expect("P6", "drain of a node", Requirement.UNINTERRUPTED):
        operator.cluster.require_command("node", "drain", node)
        operator.wait_for_commit()
    operator.cancel_drain(node)


def hide_commits_behind_old_site(operator: Operator, generator: random.Random) -> None:
    """One site misses commits, and another loses them by a restore of all its disks. The third returns last.

    No result is required meanwhile. The history shows whether a writer has opened without those commits.
    """
    cluster = operator.cluster
    lagging_site, old_site, current_site = generator.sample(SITES, 3)
    old_names = cluster.select_names("storage", old_site) + cluster.select_names("etcd", old_site)
    # Controllers record the WAL positions, which reveal a rollback of more than a few seconds.
    controllers = cluster.select_names("controller") if generator.random() < 0.7 else []
    cluster.apply_action("kill", sorted({*cluster.select_names(site=lagging_site), *controllers}))
    operator.expect_commit("P2", "kill of a site")
    take_snapshots(cluster, old_names)
    expect_commits(operator, "P2", "kill of a site", 0.5)
    cluster.apply_action("cut_power", cluster.processes)
    restore_snapshots(cluster, old_names)
    first_names = [name for name, process in cluster.processes.items() if process.site != current_site]
    cluster.start_processes(name for name in generator.sample(first_names, len(first_names)) if name not in controllers)
    time.sleep(3 * operator.time_scale)
    # Now only the storage nodes' rule stands between the servers and the old disks.
    cluster.start_processes(cluster.select_names("etcd", current_site))
    time.sleep(6 * operator.time_scale)
    operator.resume_all()
    operator.recover_from_damage()


def restore_every_disk_temporarily(operator: Operator, generator: random.Random) -> None:
    """Beyond the fault model: only etcd shows the later commits, and must keep the volume closed until they return."""
    cluster = operator.cluster
    nodes = cluster.select_names("storage")
    # Controllers record the WAL positions, which reveal a rollback.
    controllers = cluster.select_names("controller")
    cluster.apply_action("kill", controllers)
    take_snapshots(cluster, nodes)
    expect_commits(operator, "P2", "a pause of every storage node", 1)
    cluster.apply_action("cut_power", nodes + cluster.select_names("server"))
    exchange_snapshots(cluster, nodes)
    with operator.expect("P1", "every disk restored from a snapshot", Requirement.CLOSED):
        cluster.start_processes(name for name in cluster.processes if name not in controllers)
        time.sleep(generator.uniform(4, 6) * operator.time_scale)
        cluster.apply_action("cut_power", nodes)
    restore_snapshots(cluster, nodes)
    operator.resume_all()
    operator.recover_from_damage()


def destroy_site_in_power_loss(operator: Operator, generator: random.Random) -> None:
    """No copy is verified and a site is gone, so writes resume once that site is declared lost."""
    cluster = operator.cluster
    site = generator.choice(SITES)
    cluster.apply_action("cut_power", cluster.processes)
    cluster.apply_action("wipe", cluster.select_names(site=site))
    cluster.start_processes(name for name, process in cluster.processes.items() if process.site != site)
    operator.declare_lost(f"site-{site}")
    operator.expect_commit("P1", "a site declared lost after a power loss")
    operator.resume_all()
    operator.recover_from_damage()


def destroy_etcd(operator: Operator, generator: random.Random) -> None:
    """etcd loses its data under load, during a membership change and together with a site. It is then rebuilt."""
    cluster = operator.cluster
    site, other_site = generator.sample(SITES, 2)
    with cluster.spawn_command("node", "drain", generator.choice(cluster.select_names("storage", other_site))) as drain:
        time.sleep(generator.uniform(0, 1))
        drain.kill()
    cluster.apply_action("wipe", sorted({*cluster.select_names("etcd"), *cluster.select_names(site=site)}))
    timeout = round(60 * operator.time_scale)
    cluster.require_command("metadata", "rebuild", f"--declare-lost=site-{site}", f"--timeout={timeout}")
    operator.expect_commit("P1", "etcd rebuilt after its loss with a site")
    operator.resume_all()
    operator.recover_from_damage()


def declare_site_lost_with_damaged_tails(operator: Operator, generator: random.Random) -> None:
    """One site's last WAL groups are damaged and another is declared lost, so no writer opens until it returns."""
    cluster = operator.cluster
    damaged_site, lost_site = generator.sample(SITES, 2)
    damaged_nodes = cluster.select_names("storage", damaged_site)
    lost_nodes = cluster.select_names("storage", lost_site)
    # Controllers record the WAL positions, which would reveal the damage too.
    cluster.apply_action("kill", cluster.select_names("controller"))
    operator.expect_commit("P2", "kill of the controllers")
    names = cluster.select_names("storage") + cluster.select_names("server")
    cluster.apply_action("cut_power", names)
    for node in damaged_nodes:
        damage_last_wal_group(cluster, node)
    # A node whose damaged group is below a recorded position refuses to start while the other site counts as lost.
    with cluster.allow_exit(damaged_nodes):
        cluster.start_processes(name for name in names if name not in lost_nodes)
        for node in lost_nodes:
            operator.declare_lost(node)
        with operator.expect("P1", "damaged WAL tails and a site declared lost", Requirement.CLOSED):
            time.sleep(5 * operator.time_scale)
        cluster.start_processes(lost_nodes)
    operator.resume_all()
    operator.recover_from_damage()


def stall_nodes_in_site_outage(operator: Operator, generator: random.Random) -> None:
    """From the start of the outage, a data node and a log node stall in turn, beyond the silence timeout."""
    cluster = operator.cluster
    writer_site = cluster.processes[operator.get_writer()].site
    site = generator.choice([other for other in SITES if other != writer_site])
    other_sites = [other for other in SITES if other != site]
    with operator.expect("P2", "stalled nodes in a site outage", Requirement.UNINTERRUPTED):
        cluster.apply_action("kill", cluster.select_names(site=site))
        for are_log_nodes in generator.sample([False, True], 2):
            node = generator.choice(cluster.select_nodes(are_log_nodes, generator.choice(other_sites)))
            cluster.apply_action("pause", [node])
            operator.expect_commit("P2", "a stalled node in a site outage")
            time.sleep((_SILENCE_TIMEOUT + 1) * operator.time_scale)
            cluster.apply_action("resume", [node])


def change_commit_path(operator: Operator, generator: random.Random) -> None:
    """Stops using the log segment, commits while the log nodes are down, and uses it again."""
    cluster = operator.cluster
    cluster.require_command("node", "drain", "--log-nodes")
    cluster.require_command("switchover")
    operator.expect_commit("P3", "a switchover from the log segment")
    cluster.apply_action(generator.choice(["kill", "cut_power"]), cluster.select_nodes(are_log_nodes=True))
    expect_commits(operator, "P2", "drained log nodes down", 2)
    operator.resume_all()
    cluster.require_command("node", "drain", "--log-nodes", "--cancel")
    operator.wait_for_health()
    cluster.require_command("switchover")


LOG_SCENARIOS: list[Scenario] = [stall_nodes_in_site_outage, change_commit_path]

SCENARIOS: list[Scenario] = [
    lose_site,
    lose_site_and_node,
    lose_write_quorum,
    lose_writer,
    lose_etcd,
    move_copies,
    hide_commits_behind_old_site,
    restore_every_disk_temporarily,
    destroy_site_in_power_loss,
    declare_site_lost_with_damaged_tails,
]
