// hexad_site_outage: measures the share of time with commits blocked in a large cluster that has lost a site, while
// nodes stall at random. See journal/decisions/site_outage.md.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <set>

#include "protocol/redo_operations.h"
#include "runtime/check.h"
#include "simulation/cluster/promotion_listener.h"
#include "simulation/cluster/simulated_cluster.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {
namespace {

constexpr Duration kMinStall = 100ms;
constexpr Duration kMaxStall = 20s;
constexpr Duration kCommitPeriod = 100ms;
// Far above the latency of a commit that no stall affects.
constexpr Duration kBlockedLatency = 50ms;
constexpr Duration kCommitTimeout = 5min;
constexpr size_t kWalFileBytes = size_t{256} << 10;

struct Arguments {
  uint64_t seed = 1;
  size_t nodes_per_site = 200;
  uint32_t segment_count = 4000;
  uint32_t extra_voters_per_site = 2;
  bool uses_full_copies = false;
  bool stops_controllers = false;
  double mean_stalled_count = 1;
  int settling_seconds = 60;
  int measured_seconds = 600;
  bool lists_blocked_commits = false;
  bool is_verbose = false;
};

class SiteOutageExperiment {
 public:
  explicit SiteOutageExperiment(const Arguments& arguments)
      : arguments_(arguments),
        cluster_(arguments.seed, CreateConfiguration(arguments)),
        stall_random_(arguments.seed) {}

  void Run() {
    Simulator& simulator = cluster_.GetSimulator();
    Machine& writer = simulator.AddMachine("writer", "a");
    writer.Start();
    simulator.RunFiber(writer, [&](Environment& environment) {
      metadata::ClusterStore store(simulator.GetKeyValueStore().GetClient(writer));
      volume_ = volume::CreateClusterVolume(
                    environment, store,
                    {.name = "writer", .site = "a", .peer_address = "writer:1", .is_preferred_writer = true})
                    .release();
      PromotionListener listener;
      volume_->Start(listener);
      listener.promoted.Wait();
      fmt::print("the volume opened after {:.2f} s\n", ConvertToSeconds(simulator.GetTime()));
      RunPhases();
    });
  }

 private:
  static double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

  static ClusterConfiguration CreateConfiguration(const Arguments& arguments) {
    ClusterConfiguration configuration{.server_count = 0};
    configuration.node_counts.fill(arguments.nodes_per_site);
    configuration.simulator.is_verbose = arguments.is_verbose;
    configuration.simulator.fiber_timeout = 24h;
    // The simulated disks are in memory, so a long run needs short WALs.
    configuration.storage.min_wal_file_bytes = configuration.storage.max_wal_file_bytes = kWalFileBytes;
    configuration.storage.max_wal_group_bytes = kWalFileBytes / 4;
    configuration.storage.retained_wal_bytes = kWalFileBytes;
    configuration.storage.max_recycled_wal_files = 1;
    configuration.controller.servers = {{"writer", "a", "writer:1"}};
    configuration.controller.initial_segment_count = arguments.segment_count;
    configuration.controller.repair.extra_voters_per_site = arguments.extra_voters_per_site;
    configuration.controller.repair.extra_voters_are_log_only = !arguments.uses_full_copies;
    return configuration;
  }

  void RunPhases() {
    Spawn([this] { StallNodes(); });
    MeasurePhase("three sites", 20s);
    for (Machine* machine : cluster_.ListMachinesInSite("c")) {
      machine->CutPower();
    }
    for (Machine* controller : arguments_.stops_controllers ? cluster_.GetControllers() : Machines()) {
      controller->CutPower();
    }
    MeasurePhase("site down, settling", arguments_.settling_seconds * 1s);
    MeasurePhase("site down", arguments_.measured_seconds * 1s);
  }

  // Stalls arrive independently. They have their own generator, so that every configuration sees the same ones.
  void StallNodes() {
    const Duration mean_gap =
        std::chrono::duration_cast<Duration>((kMinStall + kMaxStall) / 2 / arguments_.mean_stalled_count);
    while (true) {
      const double uniform = static_cast<double>(stall_random_.DrawInteger(1, 1 << 30)) / (1 << 30);
      Sleep(std::chrono::duration_cast<Duration>(mean_gap * -std::log(uniform)));
      Machine* node = stall_random_.DrawElement(cluster_.GetNodes());
      Spawn([this, node, duration = stall_random_.DrawDuration(kMinStall, kMaxStall)] {
        const auto entry = affected_nodes_.insert(node->name);
        node->Pause();
        Sleep(duration);
        node->Resume();
        // The node needs some time to catch up.
        Sleep(2s);
        affected_nodes_.erase(entry);
      });
    }
  }

  // At full load every segment is written within milliseconds. Simulating that is too slow, so a commit writes the
  // segments that a stall can block, and a few others.
  RedoTransaction BuildTransaction() {
    metadata::VolumeView view = cluster_.GetStore().ReadVolume(revision_, kNoDeadline).value();
    revision_ = view.revision;
    for (pb::Membership& membership : view.memberships) {
      memberships_[membership.segment()] = std::move(membership);
    }
    std::string operations;
    AppendInitialize(operations);
    RedoTransaction transaction;
    for (SegmentId segment = 0; segment < arguments_.segment_count; ++segment) {
      if (cluster_.GetSimulator().GetRandom().DrawIndex(arguments_.segment_count) < 4 || segment == 0 ||
          std::ranges::any_of(memberships_[segment].voters(),
                              [&](const pb::Copy& copy) { return affected_nodes_.contains(copy.node()); })) {
        transaction.AddRecord({segment, 1}, 0, operations);
      }
    }
    return transaction;
  }

  void MeasurePhase(std::string_view name, Duration duration) {
    const TimePoint start_time = GetTime();
    Duration blocked_time{};
    Duration max_latency{};
    size_t commit_count = 0;
    for (; GetTime() < start_time + duration; ++commit_count) {
      const TimePoint commit_start_time = GetTime();
      while (!volume_->AdmitWrite(GetTime() + kCommitTimeout).ok()) {
        HEXAD_CHECK(GetTime() < commit_start_time + kCommitTimeout, "writes are refused");
        Sleep(10ms);
      }
      const absl::Status status =
          volume_->WaitUntilDurable(volume_->Append(BuildTransaction()), GetTime() + kCommitTimeout);
      HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
      const Duration latency = GetTime() - commit_start_time;
      if (latency > kBlockedLatency) {
        blocked_time += latency;
        if (arguments_.lists_blocked_commits) {
          fmt::print("a commit took {:.3f} s; stalled or just resumed: {}\n", ConvertToSeconds(latency),
                     fmt::join(affected_nodes_, " "));
        }
      }
      max_latency = std::max(max_latency, latency);
      SleepUntil(commit_start_time + kCommitPeriod);
    }
    size_t voter_count = 0;
    for (const auto& [segment, membership] : memberships_) {
      voter_count += membership.voters_size();
    }
    const double seconds = ConvertToSeconds(GetTime() - start_time);
    fmt::print("{}: {:.0f} s, {} commits, blocked {:.3f}% of the time, longest commit {:.3f} s, {} voters at the end\n",
               name, seconds, commit_count, 100 * ConvertToSeconds(blocked_time) / seconds,
               ConvertToSeconds(max_latency), voter_count);
    std::fflush(stdout);
  }

  Arguments arguments_;
  SimulatedCluster cluster_;
  Random stall_random_;
  // Belongs to the writer's process, and is leaked with it.
  volume::Volume* volume_ = nullptr;
  std::multiset<std::string> affected_nodes_;
  metadata::Revision revision_ = 0;
  std::map<SegmentId, pb::Membership> memberships_;
};

}  // namespace
}  // namespace hexad::simulation

int main(int argc, char** argv) {
  hexad::simulation::Arguments arguments;
  CLI::App app("Measures how long stalled nodes block commits while a site is down, in simulation");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.seed);
  app.add_option("--nodes-per-site", arguments.nodes_per_site)->check(CLI::Range(2, 1000));
  app.add_option("--segments", arguments.segment_count)->check(CLI::PositiveNumber);
  app.add_option("--extra-voters", arguments.extra_voters_per_site, "For each segment and surviving site");
  app.add_flag("--full-copies", arguments.uses_full_copies, "Extra voters are full copies, instead of log-only");
  app.add_flag("--no-controllers", arguments.stops_controllers,
               "Stop the controllers with the site. Otherwise they replace a stalled node's empty segments at once");
  app.add_option("--stalled", arguments.mean_stalled_count, "The mean number of stalled nodes")
      ->check(CLI::PositiveNumber);
  app.add_option("--settling-seconds", arguments.settling_seconds, "Virtual time after the outage, reported separately")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", arguments.measured_seconds, "Virtual time to measure")->check(CLI::PositiveNumber);
  app.add_flag("--list-blocked", arguments.lists_blocked_commits, "Print each blocked commit");
  app.add_flag("--verbose", arguments.is_verbose, "Write the log to stderr");
  CLI11_PARSE(app, argc, argv);
  hexad::simulation::SiteOutageExperiment(arguments).Run();
}
