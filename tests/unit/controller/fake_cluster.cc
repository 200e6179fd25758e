#include "unit/controller/fake_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "metadata/keys.h"
#include "protocol/log_segment.h"
#include "protocol/quorum.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace hexad::controller {
namespace {

constexpr std::string_view kSites = "abc";

std::string GetControllerName(char site) { return fmt::format("controller-{}", site); }

bool IsLogNode(const std::string& name) { return name.find("-log") != std::string::npos; }

std::set<uint64_t> ListIds(const google::protobuf::RepeatedPtrField<pb::Copy>& copies) {
  std::set<uint64_t> ids;
  std::ranges::transform(copies, std::inserter(ids, ids.end()), &pb::Copy::id);
  return ids;
}

template <typename Reply>
absl::StatusOr<Reply> CallController(simulation::Simulator& simulator, char site,
                                     const google::protobuf::MessageLite& request) {
  absl::StatusOr<Reply> reply;
  simulator.RunFiber([&](Environment& environment) {
    RpcClient client(environment.GetNetwork(), *EventLoop::GetCurrent(), GetControllerName(site) + ":1");
    reply = client.Call<Reply>(request, GetTime() + 10s);
  });
  return reply;
}

}  // namespace

FakeCluster::FakeCluster(int nodes_per_site, uint32_t segment_count, uint64_t seed)
    : simulator(seed), nodes_per_site_(nodes_per_site) {
  options.initial_segment_count = segment_count;
  for (const char site : kSites) {
    std::ranges::copy(ListNodes(site), std::back_inserter(options.storage_nodes));
  }
  simulator.GetKeyValueStore().SetWriteObserver([this](const metadata::KeyValueTransaction& transaction) {
    for (const metadata::KeyValueTransaction::Write& write : transaction.writes) {
      has_volume_ |= write.key == metadata::kVolumeKey;
      if (pb::Membership membership;
          write.key.starts_with(metadata::kSegmentPrefix) && membership.ParseFromString(write.value)) {
        if (membership.segment() == kLogSegment) {
          CheckLogTransition(membership);
          log_membership_ = membership;
          continue;
        }
        CheckTransition(membership);
        memberships_[membership.segment()] = membership;
        ++update_count_;
      }
    }
  });
}

void FakeCluster::AddLogNodes(int count_per_site) {
  for (const char site : kSites) {
    for (int number = 1; number <= count_per_site; ++number)
      options.storage_nodes.push_back(fmt::format("{}-log{}", site, number));
  }
}

void FakeCluster::Start() {
  StartProcesses();
  HEXAD_CHECK(RunUntil([&] { return ReadVolume().volume.has_value(); }, 60s));
  RunFor(1s);
}

void FakeCluster::StartProcesses() {
  for (const std::string& name : options.storage_nodes) {
    StartNode(name);
  }
  for (const char site : kSites) {
    controllers_[site] = &simulator.AddMachine(GetControllerName(site), std::string(1, site));
    controllers_[site]->Start([this, site](Environment& environment) { RunController(site, environment); });
  }
}

void FakeCluster::StartNode(const std::string& name) {
  nodes_[name].machine = &simulator.AddMachine(name, name.substr(0, 1));
  nodes_[name].machine->Start([this, name](Environment& environment) { RunNode(name, environment); });
}

void FakeCluster::WipeNode(const std::string& name) {
  ++GetNode(name).incarnation;
  GetNode(name).machine->Restart();
}

std::vector<std::string> FakeCluster::ListNodes(char site) const {
  std::vector<std::string> names;
  for (int number = 1; number <= nodes_per_site_; ++number) {
    names.push_back(fmt::format("{}{}", site, number));
  }
  return names;
}

void FakeCluster::CutSitePower(char site) {
  GetController(site).CutPower();
  for (const auto& [name, node] : nodes_) {
    if (name.front() == site) node.machine->CutPower();
  }
}

void FakeCluster::RestartSite(char site) {
  GetController(site).Restart();
  for (const auto& [name, node] : nodes_) {
    if (name.front() == site) node.machine->Restart();
  }
}

bool FakeCluster::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = simulator.GetTime() + timeout;
  while (!condition() && simulator.GetTime() < deadline) {
    RunFor(5ms);
  }
  return condition();
}

int FakeCluster::CountCopies(const std::string& node) const {
  return std::ranges::count_if(
      memberships_, [&](const auto& entry) { return metadata::ListMemberNodes(entry.second).contains(node); });
}

bool FakeCluster::IsSettled(int log_only_count) const {
  return std::ranges::all_of(memberships_, [&](const auto& entry) {
    const pb::Membership& membership = entry.second;
    std::string full_copy_sites;
    for (const pb::Copy& voter : membership.voters()) {
      if (!voter.log_only() && voter.incarnation() == nodes_.at(voter.node()).incarnation) {
        full_copy_sites += voter.site();
      }
    }
    std::ranges::sort(full_copy_sites);
    return full_copy_sites == "aabbcc" && membership.voters_size() == 6 + log_only_count &&
           membership.next_voters().empty() && membership.learners().empty() && membership.retiring_copy_ids().empty();
  });
}

void FakeCluster::ClaimEpoch() {
  metadata::VolumeView view = ReadVolume();
  view.volume->mutable_volume_epoch()->set_epoch(view.volume->volume_epoch().epoch() + 1);
  GetValueOrDie(store_.UpdateVolume(*view.volume, view.lease, view.volume_revision, std::nullopt, kNoDeadline));
  is_log_segment_needed_ = true;
}

void FakeCluster::OpenEpoch(bool uses_log_segment) {
  metadata::VolumeView view = ReadVolume();
  pb::Cut& cut = *view.volume->mutable_volume_epoch()->add_cuts();
  cut.set_opened_epoch(view.volume->volume_epoch().epoch());
  // The nodes' LSNs stay in epoch 0, and none may be void.
  cut.set_last_lsn(UINT32_MAX);
  cut.set_uses_log_segment(uses_log_segment);
  GetValueOrDie(store_.UpdateVolume(*view.volume, view.lease, view.volume_revision, std::nullopt, kNoDeadline));
  is_log_segment_needed_ = uses_log_segment;
}

pb::ClusterStatus FakeCluster::RequestStatus(char site) {
  return GetValueOrDie(CallController<pb::ClusterStatus>(simulator, site, pb::ClusterStatusRequest()));
}

absl::Status FakeCluster::RequestReplacement(char site, SegmentId segment, const std::string& node) {
  pb::ReplaceCopyRequest request;
  request.set_segment(segment);
  request.set_node(node);
  return CallController<pb::ReplaceCopyReply>(simulator, site, request).status();
}

void FakeCluster::RunNode(const std::string& name, Environment& environment) {
  metadata::ClusterStore store(simulator.GetKeyValueStore().GetClient(*GetNode(name).machine));
  pb::NodeRecord record;
  record.set_name(name);
  record.set_site(name.substr(0, 1));
  record.set_address(name + ":1");
  record.set_is_log_node(IsLogNode(name));
  record.set_incarnation(GetNode(name).incarnation);
  absl::StatusOr<metadata::NodeView> view;
  while (!view.ok()) {
    if (store.RegisterNode(record, GetTime() + 1s).ok()) {
      view = store.ReadNodeView(name, GetTime() + 1s);
    }
  }
  RpcServer server;
  server.HandleCalls<pb::NodeStatusRequest, pb::NodeStatus>(
      [&](const pb::NodeStatusRequest& request, pb::NodeStatus& status) {
        if (request.min_revision() > view->revision) {
          HEXAD_ASSIGN_OR_RETURN(metadata::NodeView new_view, store.ReadNodeView(name, GetTime() + 1s));
          if (new_view.revision > view->revision) {
            view = std::move(new_view);
          }
        }
        status = BuildNodeStatus(name, *view);
        return absl::OkStatus();
      });
  HEXAD_CHECK(server.Listen(environment.GetNetwork(), record.address()).ok());
  simulation::SleepForever();
}

// The log grows by one record per millisecond, and every complete copy is up to date.
pb::NodeStatus FakeCluster::BuildNodeStatus(const std::string& name, const metadata::NodeView& view) {
  Node& node = GetNode(name);
  const TimePoint now(simulator.GetTime());
  pb::NodeStatus status;
  status.set_incarnation(node.incarnation);
  status.set_wal_position(simulator.GetTime() / 1ms);
  status.set_revision(view.revision);
  status.set_epoch(view.volume ? view.volume->volume_epoch().epoch() : 0);
  for (const pb::Membership& membership : view.memberships) {
    const QuorumRule rule(membership);
    for (const pb::Copy& copy : rule.GetMembers()) {
      if (copy.node() != name || copy.incarnation() != node.incarnation) {
        continue;
      }
      const bool needs_fill =
          (!copy.log_only() || IsLogNode(name)) && ListIds(membership.learners()).contains(copy.id());
      const TimePoint fill_time =
          node.fill_times.try_emplace(copy.id(), needs_fill ? now + fill_duration : now).first->second;
      pb::CopyStatus& entry = *status.add_copies();
      entry.set_segment(membership.segment());
      entry.set_copy_id(copy.id());
      entry.set_membership_epoch(membership.epoch());
      if (now < fill_time) {
        pb::NodeStatus::Transfer& transfer = *status.add_transfers();
        transfer.set_segment(membership.segment());
        transfer.set_total_bytes(fill_duration / 1us);
        transfer.set_copied_bytes((fill_duration - (fill_time - now)) / 1us);
      } else {
        entry.set_state(node.failed_copies.contains(copy.id()) ? pb::COPY_FAILED : pb::COPY_READY);
        entry.set_scl(status.wal_position());
      }
    }
  }
  return status;
}

void FakeCluster::RunController(char site, Environment& environment) {
  metadata::ClusterStore store(simulator.GetKeyValueStore().GetClient(GetController(site)));
  ControllerOptions own_options = options;
  own_options.name = GetControllerName(site);
  own_options.site = site;
  own_options.address = own_options.name + ":1";
  Controller controller(environment, store, own_options);
  HEXAD_CHECK(controller.Start().ok());
  simulation::SleepForever();
}

void FakeCluster::CheckTransition(const pb::Membership& next) {
  const QuorumRule rule(next);
  std::set<std::pair<std::string, uint64_t>> disks;
  for (const pb::Copy& copy : rule.GetMembers()) {
    EXPECT_TRUE(disks.emplace(copy.node(), copy.incarnation()).second) << next.DebugString();
    EXPECT_FALSE(IsLogNode(copy.node())) << next.DebugString();
  }
  if (!memberships_.contains(next.segment())) {
    EXPECT_EQ(next.segment(), memberships_.size());
    return;
  }
  const pb::Membership& previous = memberships_.at(next.segment());
  EXPECT_EQ(next.epoch(), previous.epoch() + 1);
  const std::set<uint64_t> voters = ListIds(next.voters());
  if (!has_volume_) {
    for (const pb::Copy& copy : previous.voters()) {
      EXPECT_TRUE(voters.contains(copy.id()) || copy.incarnation() != GetNode(copy.node()).incarnation);
    }
    return;
  }
  CheckVoterChange(previous, next);
}

void FakeCluster::CheckLogTransition(const pb::Membership& next) {
  EXPECT_EQ(next.epoch(), log_membership_.epoch() + 1);
  for (const auto* voters : {&next.voters(), &next.next_voters()}) {
    std::set<std::string> names;
    for (const pb::Copy& voter : *voters) {
      EXPECT_TRUE(IsLogNode(voter.node()) && voter.log_only() && names.insert(voter.node()).second)
          << next.DebugString();
      EXPECT_EQ(std::ranges::count(*voters, voter.site(), &pb::Copy::site), 3) << next.DebugString();
    }
    EXPECT_TRUE(voters->empty() || voters->size() == 9) << next.DebugString();
  }
  if (is_log_segment_needed_) CheckVoterChange(log_membership_, next);
}

void FakeCluster::CheckVoterChange(const pb::Membership& previous, const pb::Membership& next) {
  const std::set<uint64_t> voters = ListIds(next.voters());
  EXPECT_TRUE(voters == ListIds(previous.voters()) || voters == ListIds(previous.next_voters())) << next.DebugString();
  for (const pb::Copy& copy : next.next_voters()) {
    EXPECT_TRUE(voters.contains(copy.id()) ||
                GetNode(copy.node()).fill_times.at(copy.id()) <= TimePoint(simulator.GetTime()));
  }
}

}  // namespace hexad::controller
