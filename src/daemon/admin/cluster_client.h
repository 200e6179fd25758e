#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_directory.h"
#include "controller/controller.pb.h"
#include "daemon/etcd/member_state.pb.h"
#include "metadata/cluster_store.h"
#include "metadata/etcd_client.h"
#include "protocol/server.pb.h"
#include "rpc/rpc_client.h"

namespace hexad {

// Bounds one request of a command to etcd or to a controller.
inline constexpr Duration kRequestTimeout = 10s;
// How often a waiting command polls.
inline constexpr Duration kPollPeriod = 50ms;

// Connections to a cluster's processes. Use it from fibers of one loop, and keep it until the process ends.
class ClusterClient {
 public:
  // `site` selects the etcd members that are tried first. May be empty.
  ClusterClient(SystemEnvironment& environment, ClusterConfig config, const std::string& site);

  [[nodiscard]] const ClusterConfig& GetConfig() const { return config_; }
  SystemEnvironment& GetEnvironment() { return environment_; }
  metadata::EtcdClient& GetEtcd() { return etcd_; }
  metadata::ClusterStore& GetStore() { return store_; }
  RpcClient& GetRpcClient(const ProcessConfig& process);

  // The methods below suspend.

  // The role is DOWN if the server does not reply.
  pb::ServerStatus FetchServerStatus(const ProcessConfig& server);
  // One status for each server, in the cluster file's order.
  std::vector<pb::ServerStatus> FetchServerStatuses();
  // Throws if no server is the writer within kRequestTimeout.
  pb::ServerStatus FetchWriterStatus();

  // The active controller's view or, failing that, the view with the most live nodes. Absent if none replies.
  // With `names_without_backup` and a [backup] table, it also lists the controllers that run without one, of those that
  // reply promptly. The view's backup is then that of a controller that has one.
  std::optional<pb::ClusterStatus> FetchControllerStatus(bool include_segments,
                                                         std::vector<std::string>* names_without_backup = nullptr);

  // The names of the controllers that do not reply, or that have not read the active one's name from etcd.
  // Appends the other controllers to `crashing_names` if they are in a crash loop. Sets `lost_commits` if any
  // controller has ClusterStatus.lost_commits.
  std::vector<std::string> ListUnhealthyControllers(std::vector<std::string>& crashing_names,
                                                    std::string& lost_commits);

  // True if the etcd member at `address` replies, and has a leader.
  bool IsEtcdMemberHealthy(const std::string& address);
  // The names of the etcd members that do not reply, or that have no leader.
  std::vector<std::string> ListUnhealthyEtcdMembers();
  // What etcd's members wait for after a reboot, the command that ends the wait, and its risk. Usually empty.
  std::string DescribeEtcdWait();
  // As MemberSurvey::FetchStates.
  std::vector<pb::EtcdMemberState> FetchEtcdMemberStates(const std::vector<std::string>& lost_names = {});

  // The names of those of `nodes` that reply, sorted.
  std::vector<std::string> ListRunningStorageNodes(const ProcessList& nodes);

  // Sends a status request to each of the storage `nodes`, for DescribeCertificateErrors.
  void ProbeNodeCertificates(const ProcessList& nodes);

  // Denials are not reported while `file` holds a certificate issued after `issue_unix_seconds`: they concern its
  // predecessor, and end once the environment has reloaded `file`. Does not suspend.
  void SetInitialCredentials(const Path& file, int64_t issue_unix_seconds);

  // These use the last status request to each server, controller, etcd member and probed node, and do not suspend.

  // Why a process has denied it, as for a revoked certificate, and the remedy. Empty if none has.
  [[nodiscard]] std::string DescribeAccessDenial() const;
  // The processes with which certificate verification failed, one error, and the remedy. Empty if there are none.
  [[nodiscard]] std::string DescribeCertificateErrors() const;
  // The processes that have another format version, one's reply, and the remedy. Empty if there are none.
  [[nodiscard]] std::string DescribeVersionErrors() const;

 private:
  void RecordRequestStatus(const std::string& address, const absl::Status& status);

  SystemEnvironment& environment_;
  const ClusterConfig config_;
  metadata::EtcdClient etcd_;
  metadata::ClusterStore store_;
  std::map<std::string, std::unique_ptr<RpcClient>> rpc_clients_;
  Path credentials_file_;
  int64_t initial_issue_unix_seconds_ = 0;
  // By address.
  std::map<std::string, absl::Status> certificate_errors_;
  std::map<std::string, absl::Status> version_errors_;
};

// Of the certificate in `credentials_file`, in Unix seconds. 0 if it has none.
int64_t ReadIssueTime(const Path& credentials_file);

// Suspends until `describe_problem` returns an empty string, and throws its result if that takes over kRequestTimeout.
// For a precondition that an election, a starting process or one slow reply can briefly violate.
void WaitForPrecondition(const std::function<std::string()>& describe_problem);

// Returns the writer, or null. A server that was cut off may still claim the role, but in an older epoch.
const pb::ServerStatus* FindWriter(const std::vector<pb::ServerStatus>& statuses);

using ClientAction = std::function<void(const ClusterDirectory&, ClusterClient&)>;

// Runs `action` in a fiber, connected to `cluster` as its operator.
void RunClientAction(const ClusterDirectory& cluster, const ClientAction& action);

}  // namespace hexad
