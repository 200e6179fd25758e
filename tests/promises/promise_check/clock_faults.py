"""Faults of all clocks of one process, by libfaketime."""

import logging
import os
import random
import time
from pathlib import Path

from .cluster import Cluster
from .episode import Episode, Steps, interrupt_processes, run_operator_command


def find_libfaketime() -> Path | None:
    directories = [*os.environ.get("LD_LIBRARY_PATH", "").split(":"), *map(str, Path("/usr/lib").glob("*-linux-gnu"))]
    paths = [Path(directory, "faketime/libfaketimeMT.so.1") for directory in directories if directory]
    return next((path for path in paths if path.exists()), None)


def set_clock_offset(cluster: Cluster, name: str, seconds: float) -> None:
    logging.info("set the clock of %s to %+.3f s", name, seconds)
    offset_path = cluster.directory / name / "clock_offset"
    offset_path.with_suffix(".new").write_text(f"{seconds:+.3f}\n")
    offset_path.with_suffix(".new").replace(offset_path)


def restart_with_fake_clock(cluster: Cluster, name: str, environment: dict[str, str]) -> Steps:
    set_clock_offset(cluster, name, 0)
    cluster.environments[name] = environment | {
        "LD_PRELOAD": str(find_libfaketime()),
        "FAKETIME_TIMESTAMP_FILE": str(cluster.directory / name / "clock_offset"),
        "FAKETIME_DISABLE_SHM": "1",
    }
    yield from interrupt_processes(cluster, "kill", [name], 0)
    yield 1


def restart_with_true_clock(cluster: Cluster, name: str) -> Steps:
    del cluster.environments[name]
    return interrupt_processes(cluster, "kill", [name], 0)


def jump_clock(episode: Episode, generator: random.Random) -> Steps:
    """All clocks of one process jump forward. They return to the true time, and so jump backward, when it restarts."""
    cluster = episode.cluster
    name = generator.choice(cluster.select_names(generator.choice(["server", "server", "storage", "controller"])))
    if name in cluster.environments:
        return
    yield from restart_with_fake_clock(cluster, name, {"FAKETIME_CACHE_DURATION": "1"})
    if cluster.processes[name].kind == "server" and generator.random() < 0.6:
        yield from run_operator_command(cluster, 1.5, "switchover", "--to", name)
    offset = 0
    for _ in range(3):
        offset += generator.choice([1, 3, 100, 86400])
        set_clock_offset(cluster, name, offset)
        yield 2
    yield from restart_with_true_clock(cluster, name)


def suspend_writer(episode: Episode, generator: random.Random) -> Steps:
    """The writer is paused with its clocks stopped, as a suspended virtual machine is, until it has a successor."""
    cluster = episode.cluster
    name = generator.choice(cluster.select_names("server"))
    if name in cluster.environments:
        return
    # Without the delays, mimalloc does not read the clock while libfaketime allocates, which would deadlock.
    options = ("ALLOW_DECOMMIT", "DECOMMIT_DELAY", "SEGMENT_DECOMMIT_DELAY")
    environment = {f"MIMALLOC_{option}": "0" for option in options}
    yield from restart_with_fake_clock(cluster, name, environment | {"FAKETIME_NO_CACHE": "1"})
    yield from run_operator_command(cluster, 1.5, "switchover", "--to", name)
    cluster.apply_action("pause", [name])
    cluster.wait_until_stopped(name)
    stop_time, pause_id = time.monotonic(), cluster.pause_ids.get(name)
    yield generator.uniform(3, 5)
    # If another fault has resumed the process meanwhile, its clock would go backward.
    if pause_id is not None and cluster.pause_ids.get(name) == pause_id:
        set_clock_offset(cluster, name, stop_time - time.monotonic())
    cluster.apply_action("resume", [name])
    yield 2
    yield from restart_with_true_clock(cluster, name)
