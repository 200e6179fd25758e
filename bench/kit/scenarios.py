"""The named workloads, as arguments of `hexad bench` and as the settings that give the floor the same traffic."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Scenario:
    description: str
    connection_count: int
    distribution: str = "uniform"
    pipeline_depth: int = 1
    send_interval_us: int = 0
    is_interactive: bool = False
    is_large: bool = False
    defers_locks: bool = False

    def list_bench_arguments(self) -> list[str]:
        return [f"--connections={self.connection_count}", f"--distribution={self.distribution}",
                "--interactive" if self.is_interactive else f"--pipeline-depth={self.pipeline_depth}",
                f"--send-interval={self.send_interval_us}"]

    def get_floor_settings(self) -> dict[str, int]:
        # A large ledger's transaction misses 14 leaves.
        return {"connections": self.connection_count, "depth": self.pipeline_depth,
                "threads": min(4, self.connection_count), "interactive": int(self.is_interactive),
                "misses": (1 if self.is_interactive else 14) if self.is_large else 0}


SCENARIOS = {
    "cached": Scenario("ordinary connections, Zipf accounts", 2048, "zipf"),
    "pooled": Scenario("12 pipelined connections, Zipf accounts", 12, "zipf", 128, 700),
    "interactive": Scenario("a round trip for each statement, uniform accounts", 2048, is_interactive=True),
    "hot": Scenario("a round trip for each statement, Zipf accounts", 32, "zipf", is_interactive=True),
    "deferred": Scenario("`hot` with hexad.defer_locks", 512, "zipf", is_interactive=True, defers_locks=True),
    "deferred-uniform": Scenario("`interactive` with hexad.defer_locks", 512, is_interactive=True, defers_locks=True),
    "lone": Scenario("one connection", 1),
    "large": Scenario("the large ledger on ordinary connections", 2048, is_large=True),
    "large-zipf": Scenario("`large` with Zipf accounts", 2048, "zipf", is_large=True),
    "large-pooled": Scenario("the large ledger on 12 pipelined connections", 12, "uniform", 128, 700, is_large=True),
}
