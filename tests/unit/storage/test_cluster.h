#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "metadata/cluster_store.h"
#include "protocol/snapshot_list.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/simulator.h"
#include "simulation/small_storage_options.h"
#include "storage/storage_node.h"
#include "unit/storage/log_model.h"

namespace hexad::storage {

using NodeList = std::vector<size_t>;

// Simulated storage nodes with one segment, whose voters are nodes 0 to 5, two in each site. Node 6 is a spare in
// node 0's site. The test plays writer and controller. Every method but RunTest is for the fiber that RunTest starts.
class TestCluster {
 public:
  static constexpr size_t kSpareNode = 6;
  static constexpr PageIndex kPageCount = 100;
  static inline const NodeList kVoters = {0, 1, 2, 3, 4, 5};

  explicit TestCluster(uint64_t seed = 1);

  // Starts the nodes, creates the segment, opens epoch 2, and runs `body`.
  void RunTest(const std::function<void()>& body);

  simulation::Simulator& GetSimulator() { return simulator_; }
  simulation::Machine& GetMachine(size_t node) { return *nodes_[node].machine; }
  CopyExchange& GetCopyExchange(size_t node) { return *nodes_[node].copy_exchange; }
  StorageOptions& GetOptions() { return options_; }
  LogModel& GetModel() { return model_; }
  const pb::VolumeRecord& GetVolume() { return volume_; }
  const pb::VolumeEpoch& GetVolumeEpoch() { return volume_.volume_epoch(); }

  // Returns the result of StorageNode::Start.
  absl::Status RestartNode(size_t node);
  void ShutDownNode(size_t node);

  // These change etcd.
  void AddLearner(size_t node, bool is_log_only);
  void RemoveLearners();
  // Gives each voter a copy of the log segment too.
  void CreateLogSegment();
  void RaiseMembershipEpoch() { SaveMembership(membership_); }
  void SaveWalPosition(size_t node) { SaveWalPosition(node, GetNodeStatus(node)); }
  void SaveWalPosition(size_t node, const pb::NodeStatus& status);
  void SetVolumeId(uint64_t volume_id);
  void RaiseEpoch();
  // Raises the epoch with a cut at `model`'s tail, and continues the log from there.
  void PublishCut(const LogModel& model);
  void PublishCutAt(Lsn last_lsn);
  // As PublishCut, with an operator's consent to the loss of the later commits.
  void PublishAcceptedLoss(const LogModel& model);
  // The same at the current tail, but as a recovery of format version 2, from which on records are counted.
  void PublishCountedCut();

  // Sends one frame to each node, and ignores failures.
  void SendChunks(const NodeList& nodes, std::string_view chunks);
  // Names the segment's PGCL, as a writer with `membership_epoch` would.
  void SendTarget(size_t node, Lsn pgcl, uint32_t membership_epoch);
  // Sends new chunks, and after each waits for `nodes` and advances VDL. The minimum read point follows unless held.
  void CommitChunks(const NodeList& nodes, size_t chunk_count, size_t record_count = 20);
  // For later frames.
  void SetDurableLsn(Lsn lsn) { durable_lsn_ = lsn; }
  void HoldReadPoint(bool is_held) { is_read_point_held_ = is_held; }
  PinnedSnapshots& GetPinnedSnapshots() { return pinned_snapshots_; }
  // Tells the node's log-only copy its base, as a controller would. `edit` may change the message first.
  void OfferLogOnlyBase(size_t node, const std::function<void(pb::NodeStatusRequest::LogOnlyBase&)>& edit = {});
  // The last reply on the node's append stream.
  const pb::AppendReply& GetLastReply(size_t node) { return nodes_[node].stream->last_reply; }

  template <typename Reply>
  absl::StatusOr<Reply> Call(size_t node, const google::protobuf::MessageLite& request) {
    return nodes_[node].client->Call<Reply>(request, GetTime() + 5s);
  }
  // Empty if the node does not answer.
  pb::NodeStatus GetNodeStatus(size_t node);
  pb::CopyStatus GetCopyStatus(size_t node);
  // Waits until the copy is complete, verified or not, with the model's tail as its SCL.
  bool WaitUntilLevel(size_t node, Duration timeout = 10s);
  void WaitUntilMaterialized(size_t node);
  pb::SegmentVersion GetVersion(size_t node, Lsn lsn);
  // Has that version, and no reads.
  pb::ReadBatchRequest CreateBatchRequest(size_t node, Lsn lsn);
  // Reads every page of `model` at its tail.
  testing::AssertionResult HasPages(size_t node, const LogModel& model);
  testing::AssertionResult HasPages(size_t node) { return HasPages(node, model_); }
  // The names of the node's files that start with `prefix`, and their total size.
  std::vector<std::string> ListFiles(size_t node, std::string_view prefix);
  uint64_t GetFileBytes(size_t node, std::string_view prefix);

 private:
  struct WriterStream {
    std::unique_ptr<Channel> channel;
    Epoch epoch = 0;
    pb::AppendReply last_reply;
    bool is_closed = false;
  };
  struct Node {
    simulation::Machine* machine = nullptr;
    StorageNode* process = nullptr;
    CopyExchange* copy_exchange = nullptr;
    std::optional<absl::Status> start_status;
    std::unique_ptr<RpcClient> client;
    std::shared_ptr<WriterStream> stream;
  };

  void RunNode(size_t node, Environment& environment);
  Network& GetNetwork() { return simulator_.GetTestMachine().GetEnvironment().GetNetwork(); }
  void ResetConnections(size_t node);
  pb::Copy CreateCopy(size_t node);
  void ApplyUpdate(metadata::ControllerUpdate update);
  void SaveMembership(pb::Membership membership);
  void SaveVolume();
  void OpenWriterStream(size_t node);
  void SendFrame(size_t node, std::string_view payload);

  simulation::Simulator simulator_;
  metadata::ClusterStore cluster_store_;
  StorageOptions options_ = CreateSmallStorageOptions();
  std::vector<Node> nodes_;
  pb::VolumeRecord volume_;
  pb::Membership membership_;
  metadata::Revision controller_revision_ = 0;
  metadata::Revision volume_revision_ = 0;

  LogModel model_;
  Lsn durable_lsn_;
  Lsn min_read_point_;
  PinnedSnapshots pinned_snapshots_;
  bool is_read_point_held_ = false;
};

}  // namespace hexad::storage
