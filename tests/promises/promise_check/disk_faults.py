"""Faults of disks and data directories, within the episode's budget."""

import logging
import random
import shutil
import subprocess
import time
from pathlib import Path

from .cluster import Cluster
from .episode import Episode, Steps, draw_crash, draw_duration, interrupt_processes
from .history import FullDisk

_WAL_BLOCK_BYTES = 4096


def wipe_processes(episode: Episode, generator: random.Random, names: list[str]) -> Steps:
    names = [name for name in names if name not in episode.reserved_names]
    episode.damaged_names.update(names)
    return interrupt_processes(episode.cluster, "wipe", names, draw_duration(generator))


def wipe_node(episode: Episode, generator: random.Random) -> Steps:
    return wipe_processes(episode, generator, episode.draw_expendable_nodes(generator)[:1])


def wipe_site_and_node(episode: Episode, generator: random.Random) -> Steps:
    names = episode.cluster.select_names(generator.choice([None, "storage"]), episode.expendable_site)
    return wipe_processes(episode, generator, names + [episode.expendable_node])


def get_snapshot_directory(cluster: Cluster, name: str) -> Path:
    return cluster.get_data_directory(name).with_name("snapshot")


def take_snapshots(cluster: Cluster, names: list[str]) -> None:
    cluster.apply_action("pause", names)
    for name in names:
        cluster.wait_until_stopped(name)
        # Most of etcd's WAL files is zeros.
        source, destination = cluster.get_data_directory(name), get_snapshot_directory(cluster, name)
        subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)
    cluster.apply_action("resume", names)


def restore_snapshots(cluster: Cluster, names: list[str]) -> None:
    """The processes must not be running."""
    for name in names:
        logging.info("restore the snapshot of %s", name)
        shutil.rmtree(cluster.get_data_directory(name))
        get_snapshot_directory(cluster, name).rename(cluster.get_data_directory(name))


def exchange_snapshots(cluster: Cluster, names: list[str]) -> None:
    """Like restore_snapshots, but each current directory becomes the snapshot."""
    for name in names:
        logging.info("exchange the directory of %s with its snapshot", name)
        data_directory, snapshot_directory = cluster.get_data_directory(name), get_snapshot_directory(cluster, name)
        current_directory = data_directory.rename(data_directory.with_name("current"))
        snapshot_directory.rename(data_directory)
        current_directory.rename(snapshot_directory)


def roll_back_disks(episode: Episode, generator: random.Random) -> Steps:
    cluster = episode.cluster
    candidates = episode.draw_expendable_nodes(generator)
    if generator.random() < 0.5:
        candidates += cluster.select_names("etcd", episode.expendable_site)
    with episode.reserve_directories(candidates) as reserved_names:
        names = episode.charge_old_disks(reserved_names)
        take_snapshots(cluster, names)
        yield draw_duration(generator)
        # A simultaneous failover makes a recovery depend on the disks.
        crashed_names = names + ([episode.get_writer()] if generator.random() < 0.5 else [])
        cluster.apply_action(draw_crash(generator), crashed_names)
        restore_snapshots(cluster, names)
        cluster.start_processes(crashed_names)


def start_on_empty_directories(episode: Episode, generator: random.Random) -> Steps:
    """As with a missing mount. What the nodes store meanwhile is lost when their own directories come back."""
    cluster = episode.cluster
    with episode.reserve_directories(episode.draw_expendable_nodes(generator)) as names:
        episode.damaged_names.update(names)
        cluster.apply_action(draw_crash(generator), names)
        for name in names:
            logging.info("give %s an empty directory", name)
            cluster.get_data_directory(name).rename(get_snapshot_directory(cluster, name))
            cluster.get_data_directory(name).mkdir(mode=0o700)
        cluster.start_processes(names)
        yield 0.5 + draw_duration(generator)
        cluster.apply_action(draw_crash(generator), names)
        restore_snapshots(cluster, names)
        cluster.start_processes(names)


def swap_directories(episode: Episode, generator: random.Random) -> Steps:
    """Two nodes with intact disks start on each other's directories. That must cost nothing, so it is not charged."""
    cluster = episode.cluster
    unavailable_names = episode.damaged_names | episode.reserved_names
    candidates = [name for name in cluster.select_names("storage") if name not in unavailable_names]
    if len(candidates) < 2:
        return
    with episode.reserve_directories(generator.sample(candidates, 2)) as names:
        first, second = map(cluster.get_data_directory, names)

        def restart_swapped() -> None:
            cluster.apply_action(draw_crash(generator), names)
            logging.info("swap the directories of %s and %s", *names)
            temporary = first.rename(first.with_name("swapped"))
            second.rename(first)
            temporary.rename(second)
            cluster.start_processes(names)

        with cluster.allow_exit(names):
            restart_swapped()
            yield 0.5 + draw_duration(generator)
            restart_swapped()


def corrupt_file(path: Path, generator: random.Random) -> None:
    method = generator.choice(["overwrite", "overwrite", "overwrite", "zero", "truncate", "delete"])
    logging.info("%s %s", method, path)
    if method == "delete":
        path.unlink()
        return
    with path.open("r+b") as file:
        used_size = max(1, len(file.read().rstrip(b"\0")))
        if method == "truncate":
            file.truncate(generator.randrange(used_size))
            return
        for _ in range(generator.choice([1, 10])):
            offset = file.seek(generator.randrange(used_size))
            size = min(used_size - offset, generator.choice([1, 512, 4096]))
            file.write(bytes(size) if method == "zero" else generator.randbytes(size))


def damage_last_wal_group(cluster: Cluster, name: str) -> None:
    """Inverts a byte of the checksum of the stopped node's last WAL group."""
    for path in sorted(cluster.get_data_directory(name).glob("wal-*"), reverse=True):
        file_position = int(path.name.removeprefix("wal-")) << 32
        contents = path.read_bytes()
        for offset in reversed(range(0, len(contents), _WAL_BLOCK_BYTES)):
            # A group's header has its own position at offset 8.
            if contents.startswith((file_position + offset).to_bytes(8, "little"), offset + 8):
                logging.info("damage the group at offset %d of %s", offset, path)
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes([contents[offset] ^ 0xFF]))
                return


def corrupt_disk(episode: Episode, generator: random.Random) -> Steps:
    """Ends with a restart, so that no damage to the log stays undetected until a later episode."""
    cluster = episode.cluster
    with episode.reserve_directories(episode.draw_expendable_nodes(generator)[:1]) as reserved_names:
        for node in episode.charge_old_disks(reserved_names):
            cluster.corrupted_nodes.add(node)
            cluster.apply_action(generator.choice(["kill", "cut_power", "pause"]), [node])
            cluster.wait_until_stopped(node)
            pattern = generator.choice(["wal-*", "delta-*", "pages-*", "pages-*", "*"])
            paths = sorted(cluster.get_data_directory(node).glob(pattern))
            for path in generator.sample(paths, min(len(paths), generator.choice([1, 3, 20]))):
                corrupt_file(path, generator)
            cluster.apply_action("resume", [node])
            cluster.start_processes([node])
            yield draw_duration(generator)
            yield from interrupt_processes(cluster, "kill", [node], 0)


def fail_io(episode: Episode, generator: random.Random) -> Steps:
    """One read fails on each of several nodes as it starts. Then an expendable node's reads or writes keep failing."""
    cluster = episode.cluster
    failing_node = episode.draw_expendable_nodes(generator)[0]
    candidates = sorted({failing_node, *generator.sample(cluster.select_names("storage"), 4)})
    names = [name for name in candidates if name not in cluster.environments]
    with episode.reserve_directories([failing_node]) as reserved_names:
        library = build_io_error_library(cluster.directory.parent)
        cluster.apply_action("kill", names)
        for name in names:
            logging.info("fail one read of %s", name)
            directory = cluster.directory / name
            (directory / "fail_next_read").touch()
            cluster.environments[name] = {"LD_PRELOAD": str(library), "IO_ERROR_DIRECTORY": str(directory)}
        cluster.start_processes(names)
        yield 1
        if reserved_names and failing_node in names:
            episode.damaged_names.add(failing_node)
            flag_path = cluster.directory / failing_node / generator.choice(["fail_reads", "fail_writes"])
            with cluster.allow_exit([failing_node]):
                logging.info("create %s", flag_path)
                flag_path.touch()
                yield draw_duration(generator)
                cluster.apply_action("kill", [failing_node])
                flag_path.unlink()
                cluster.start_processes([failing_node])
        for name in names:
            del cluster.environments[name]


def build_io_error_library(directory: Path) -> Path:
    library = directory / "libio_errors.so"
    if not library.exists():
        source = Path(__file__).with_name("io_errors.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-Wall", "-Werror", source, "-o", library], check=True)
    return library


def fill_disk(episode: Episode, generator: random.Random) -> Steps:
    """Moves a node's data to a file system with almost no free space, and later moves it back."""
    cluster = episode.cluster
    candidates = [
        name
        for name in cluster.select_names("storage")
        if name != episode.expendable_node and cluster.processes[name].site != episode.expendable_site
    ]
    with episode.reserve_directories([generator.choice(candidates)]) as names:
        for node in names:
            start = time.monotonic()
            yield from run_on_full_disk(cluster, generator, node)
            # The writer learns of the free space when the node has reconnected.
            episode.full_disks.append(FullDisk(node, start, time.monotonic() + 5))


def run_on_full_disk(cluster: Cluster, generator: random.Random, node: str) -> Steps:
    data = cluster.get_data_directory(node)
    original = data.with_name("original")
    cluster.apply_action("kill", [node])
    size = sum(path.stat().st_size + 4095 & ~4095 for path in data.iterdir()) + generator.choice([0, 8192, 1 << 20])
    logging.info("limit the disk of %s to %d bytes", node, size)
    data.rename(original)
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", data], check=True)
    try:
        shutil.copytree(original, data, dirs_exist_ok=True)
        shutil.rmtree(original)
        cluster.start_processes([node])
        yield 3 + draw_duration(generator)
    finally:
        cluster.apply_action("kill", [node])
        shutil.copytree(data, original, dirs_exist_ok=True)
        subprocess.run(["umount", "--lazy", data], check=True)
        original.replace(data)
    cluster.start_processes([node])
