#include "unit/storage/test_cluster.h"

#include <cstring>

#include "protocol/append_frame.h"
#include "protocol/cuts.h"
#include "protocol/log_only_base.h"
#include "protocol/log_segment.h"
#include "protocol/read_versions.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

std::string GetNodeName(size_t node) { return fmt::format("node{}", node); }
std::string GetSite(size_t node) { return fmt::format("site{}", node / 2 % 3); }
std::string GetAddress(size_t node) { return GetNodeName(node) + ":1"; }
uint64_t GetCopyId(size_t node) { return 100 + node; }

}  // namespace

TestCluster::TestCluster(uint64_t seed)
    : simulator_(seed), cluster_store_(simulator_.GetKeyValueStore().GetDirectClient()), nodes_(kSpareNode + 1) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    nodes_[node].machine = &simulator_.AddMachine(GetNodeName(node), GetSite(node));
  }
}

void TestCluster::RunTest(const std::function<void()>& body) {
  simulator_.RunFiber([&](Environment&) {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      GetMachine(node).Start([this, node](Environment& node_environment) { RunNode(node, node_environment); });
      ResetConnections(node);
      ASSERT_TRUE(WaitUntil([&] { return nodes_[node].start_status == absl::OkStatus(); }, 5s));
    }
    pb::Membership membership;
    for (const size_t node : kVoters) *membership.add_voters() = CreateCopy(node);
    SaveMembership(membership);
    SetVolumeId(1);
    RaiseEpoch();
    PublishCut(model_);
    for (const size_t node : kVoters) ASSERT_TRUE(WaitUntilLevel(node));
    body();
    for (Node& node : nodes_) node.client.reset();
  });
}

void TestCluster::RunNode(size_t node, Environment& environment) {
  StorageOptions options = options_;
  options.name = GetNodeName(node);
  options.site = GetSite(node);
  options.address = GetAddress(node);
  metadata::ClusterStore cluster_store(simulator_.GetKeyValueStore().GetClient(GetMachine(node)));
  StorageNode process(environment, cluster_store, options);
  nodes_[node].process = &process;
  process.SetExtension([this, node](RpcServer&, CopyExchange& exchange) { nodes_[node].copy_exchange = &exchange; });
  nodes_[node].start_status = process.Start();
  simulation::SleepForever();
}

void TestCluster::ResetConnections(size_t node) {
  nodes_[node].stream = nullptr;
  nodes_[node].client = std::make_unique<RpcClient>(GetNetwork(), *EventLoop::GetCurrent(), GetAddress(node));
}

absl::Status TestCluster::RestartNode(size_t node) {
  nodes_[node].start_status.reset();
  ResetConnections(node);
  GetMachine(node).Restart();
  WaitUntil([&] { return nodes_[node].start_status.has_value(); }, 10s, 1ms);
  return nodes_[node].start_status.value_or(absl::DeadlineExceededError("StorageNode::Start did not return"));
}

void TestCluster::ShutDownNode(size_t node) {
  RunOnLoop(GetMachine(node).GetMainLoop(), [&] { nodes_[node].process->Shutdown(); });
  GetMachine(node).CutPower();
}

pb::Copy TestCluster::CreateCopy(size_t node) {
  pb::Copy copy;
  copy.set_id(GetCopyId(node));
  copy.set_node(GetNodeName(node));
  copy.set_site(GetSite(node));
  copy.set_incarnation(GetNodeStatus(node).incarnation());
  return copy;
}

void TestCluster::ApplyUpdate(metadata::ControllerUpdate update) {
  update.controller_revision = controller_revision_;
  controller_revision_ = cluster_store_.ApplyControllerUpdate(update, kNoDeadline).value();
}

void TestCluster::SaveMembership(pb::Membership membership) {
  membership.set_epoch(membership_.epoch() + 1);
  ApplyUpdate({.memberships = {{membership_, membership}}});
  membership_ = std::move(membership);
}

void TestCluster::AddLearner(size_t node, bool is_log_only) {
  pb::Membership membership = membership_;
  (*membership.add_learners() = CreateCopy(node)).set_log_only(is_log_only);
  SaveMembership(membership);
}

void TestCluster::CreateLogSegment() {
  pb::Membership membership = membership_;
  membership.set_segment(kLogSegment);
  membership.set_epoch(1);
  for (pb::Copy& copy : *membership.mutable_voters()) {
    copy.set_id(copy.id() + 100);
    copy.set_log_only(true);
  }
  ApplyUpdate({.memberships = {{pb::Membership(), membership}}});
  for (const size_t node : kVoters) ASSERT_EQ(GetNodeStatus(node).copies_size(), 2);
}

void TestCluster::RemoveLearners() {
  pb::Membership membership = membership_;
  membership.clear_learners();
  SaveMembership(membership);
}

void TestCluster::SaveWalPosition(size_t node, const pb::NodeStatus& status) {
  pb::WalPosition position;
  position.set_run_id(status.run_id());
  position.set_incarnation(status.incarnation());
  position.set_position(status.wal_position());
  ApplyUpdate({.wal_positions = {{GetNodeName(node), position}}});
}

void TestCluster::SaveVolume() {
  volume_revision_ = cluster_store_.UpdateVolume(volume_, {}, volume_revision_, std::nullopt, kNoDeadline).value();
}

void TestCluster::SetVolumeId(uint64_t volume_id) {
  volume_.set_volume_id(volume_id);
  SaveVolume();
}

void TestCluster::RaiseEpoch() {
  volume_.mutable_volume_epoch()->set_epoch(GetVolumeEpoch().epoch() + 1);
  SaveVolume();
}

void TestCluster::PublishCutAt(Lsn last_lsn) {
  pb::Cut& cut = *volume_.mutable_volume_epoch()->add_cuts();
  cut.set_opened_epoch(GetVolumeEpoch().epoch() + 1);
  cut.set_last_lsn(last_lsn.GetValue());
  RaiseEpoch();
}

void TestCluster::PublishCut(const LogModel& model) {
  PublishCutAt(model.GetTail());
  model_ = model;
  model_.OpenEpoch(GetVolumeEpoch().epoch());
}

void TestCluster::PublishAcceptedLoss(const LogModel& model) {
  volume_.mutable_volume_epoch()->set_data_loss_epoch(GetVolumeEpoch().epoch() + 1);
  PublishCut(model);
}

void TestCluster::PublishCountedCut() {
  const Lsn tail = model_.GetTail();
  RaiseEpoch();
  OpenNextEpoch(tail, {&tail, 1}, *volume_.mutable_volume_epoch());
  SaveVolume();
  model_.OpenEpoch(GetVolumeEpoch().epoch());
}

void TestCluster::OpenWriterStream(size_t node) {
  pb::OpenAppendStream request;
  *request.mutable_volume_epoch() = GetVolumeEpoch();
  auto channel = OpenStream(GetNetwork(), GetAddress(node), request, GetTime() + 1s);
  nodes_[node].stream = nullptr;
  if (!channel.ok()) return;
  nodes_[node].stream = std::make_shared<WriterStream>(WriterStream{*std::move(channel), GetVolumeEpoch().epoch()});
  Spawn([stream = nodes_[node].stream] {
    for (pb::AppendReply reply; stream->channel->ReceiveMessage(reply, kNoDeadline).ok();) stream->last_reply = reply;
    stream->is_closed = true;
  });
}

void TestCluster::SendFrame(size_t node, std::string_view payload) {
  const std::shared_ptr<WriterStream>& stream = nodes_[node].stream;
  if (stream == nullptr || stream->is_closed || stream->epoch != GetVolumeEpoch().epoch()) OpenWriterStream(node);
  if (stream == nullptr) return;
  stream->channel->BeginFrame() += payload;
  stream->channel->EndFrame();
  stream->channel->Flush(GetTime() + 1s).IgnoreError();
}

void TestCluster::SendChunks(const NodeList& nodes, std::string_view chunks) {
  std::string payload;
  AppendFrameHeader(durable_lsn_, min_read_point_, payload, pinned_snapshots_);
  payload += chunks;
  for (const size_t node : nodes) SendFrame(node, payload);
}

void TestCluster::SendTarget(size_t node, Lsn pgcl, uint32_t membership_epoch) {
  pb::VerificationTargets targets;
  pb::VerificationTargets::Target& target = *targets.add_targets();
  target.set_copy_id(GetCopyId(node));
  target.set_membership_epoch(membership_epoch);
  target.set_pgcl(pgcl.GetValue());
  std::string payload;
  AppendControlHeader(payload);
  SendFrame(node, payload + targets.SerializeAsString());
}

void TestCluster::CommitChunks(const NodeList& nodes, size_t chunk_count, size_t record_count) {
  for (size_t count = 0; count < chunk_count; ++count) {
    const std::string chunk = model_.CreateChunk(record_count, kPageCount);
    SendChunks(nodes, chunk);
    for (const size_t node : nodes) {
      for (int attempt = 0; !WaitUntilLevel(node, 200ms); ++attempt) {
        ASSERT_LT(attempt, 50) << "node " << node << ": " << GetCopyStatus(node).ShortDebugString();
        SendChunks({node}, chunk);
      }
    }
    durable_lsn_ = model_.GetTail();
    if (!is_read_point_held_) min_read_point_ = durable_lsn_;
  }
  SendChunks(nodes, "");
}

void TestCluster::OfferLogOnlyBase(size_t node, const std::function<void(pb::NodeStatusRequest::LogOnlyBase&)>& edit) {
  std::vector<pb::CopyStatus> replies;
  std::ranges::transform(kVoters, std::back_inserter(replies), [&](size_t voter) { return GetCopyStatus(voter); });
  const QuorumRule rule(membership_);
  std::vector<const pb::CopyStatus*> statuses(rule.GetMembers().size());
  for (const pb::CopyStatus& reply : replies) {
    if (const std::optional<size_t> index = rule.FindMember(reply.copy_id())) statuses[*index] = &reply;
  }
  const ChainPoint point = FindLogOnlyBase(rule, membership_.epoch(), statuses).value();
  pb::NodeStatusRequest request;
  pb::NodeStatusRequest::LogOnlyBase& base = *request.add_log_only_bases();
  base.set_copy_id(GetCopyStatus(node).copy_id());
  base.set_volume_epoch(GetVolumeEpoch().epoch());
  base.set_lsn(point.lsn.GetValue());
  base.set_record_count(point.record_count);
  if (edit) edit(base);
  SendChunks({node}, "");
  EXPECT_TRUE(WaitUntil([&] { return GetLastReply(node).frame_count() > 0; }, 1s));
  EXPECT_TRUE(Call<pb::NodeStatus>(node, request).ok());
}

pb::NodeStatus TestCluster::GetNodeStatus(size_t node) {
  pb::NodeStatusRequest request;
  request.set_min_revision(controller_revision_);
  return Call<pb::NodeStatus>(node, request).value_or(pb::NodeStatus());
}

pb::CopyStatus TestCluster::GetCopyStatus(size_t node) {
  const pb::NodeStatus status = GetNodeStatus(node);
  return status.copies().empty() ? pb::CopyStatus() : status.copies(0);
}

bool TestCluster::WaitUntilLevel(size_t node, Duration timeout) {
  const auto is_level = [&] {
    const pb::CopyStatus status = GetCopyStatus(node);
    return (status.state() == pb::COPY_READY || status.state() == pb::COPY_UNVERIFIED) &&
           status.scl() == model_.GetTail().GetValue();
  };
  return WaitUntil(is_level, timeout, 1ms);
}

void TestCluster::WaitUntilMaterialized(size_t node) {
  Sleep(2 * options_.maintenance_period);
  ASSERT_TRUE(WaitUntil([&] { return GetNodeStatus(node).backlog_bytes() == 0; }, 20s));
}

pb::SegmentVersion TestCluster::GetVersion(size_t node, Lsn lsn) {
  pb::SegmentVersion version;
  version.set_copy_id(GetCopyId(node));
  version.set_snapshot_lsn(lsn.GetValue());
  version.set_required_scl(lsn.GetValue());
  return version;
}

pb::ReadBatchRequest TestCluster::CreateBatchRequest(size_t node, Lsn lsn) {
  pb::ReadBatchRequest request;
  request.set_snapshot_lsn(lsn.GetValue());
  AppendVersion({0, GetCopyId(node), lsn}, lsn, *request.mutable_versions());
  return request;
}

testing::AssertionResult TestCluster::HasPages(size_t node, const LogModel& model) {
  pb::ReadPageRequest request;
  *request.mutable_version() = GetVersion(node, model.GetTail());
  for (const auto& [index, expected] : model.GetPages()) {
    request.set_page_index(index);
    const absl::StatusOr<pb::ReadPageReply> reply = Call<pb::ReadPageReply>(node, request);
    if (!reply.ok()) return testing::AssertionFailure() << "node " << node << ": " << reply.status();
    if (reply->page().size() != kPageBytes || std::memcmp(reply->page().data(), &expected, kPageBytes) != 0) {
      return testing::AssertionFailure() << "node " << node << " returned wrong contents for page " << index;
    }
  }
  return testing::AssertionSuccess();
}

std::vector<std::string> TestCluster::ListFiles(size_t node, std::string_view prefix) {
  std::vector<std::string> names;
  for (const auto& [name, size] : GetMachine(node).GetDisk().GetFileSizes()) {
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

uint64_t TestCluster::GetFileBytes(size_t node, std::string_view prefix) {
  uint64_t total_bytes = 0;
  for (const auto& [name, size] : GetMachine(node).GetDisk().GetFileSizes()) {
    if (name.starts_with(prefix)) total_bytes += size;
  }
  return total_bytes;
}

}  // namespace hexad::storage
