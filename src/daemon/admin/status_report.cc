#include "daemon/admin/status_report.h"

#include <google/protobuf/reflection.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "controller/cluster_state.h"
#include "daemon/admin/backup_setup.h"
#include "daemon/admin/storage_survey.h"
#include "daemon/crash_counter.h"
#include "daemon/etcd/member_identity.h"
#include "protocol/server_role.h"
#include "runtime/certificates.h"
#include "runtime/fiber.h"
#include "runtime/host/progress.h"

namespace hexad {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

nlohmann::json ConvertMessage(const Message& message);

template <typename Value>
nlohmann::json ConvertScalarField(const Message& message, const FieldDescriptor& field,
                                  Value (google::protobuf::Reflection::*get_value)(const Message&,
                                                                                   const FieldDescriptor*) const) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!field.is_repeated()) return (reflection.*get_value)(message, &field);
  nlohmann::json values = nlohmann::json::array();
  for (const Value& value : reflection.GetRepeatedFieldRef<Value>(message, &field)) values.push_back(value);
  return values;
}

nlohmann::json ConvertField(const Message& message, const FieldDescriptor& field) {
  using google::protobuf::Reflection;
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return ConvertScalarField(message, field, &Reflection::GetBool);
    case FieldDescriptor::CPPTYPE_INT64:
      return ConvertScalarField(message, field, &Reflection::GetInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return ConvertScalarField(message, field, &Reflection::GetUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return ConvertScalarField(message, field, &Reflection::GetUInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return ConvertScalarField(message, field, &Reflection::GetDouble);
    case FieldDescriptor::CPPTYPE_STRING:
      return ConvertScalarField(message, field, &Reflection::GetString);
    case FieldDescriptor::CPPTYPE_ENUM:
      return absl::AsciiStrToLower(message.GetReflection()->GetEnum(message, &field)->name());
    default:
      HEXAD_CHECK(field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE, "unsupported type of {}", field.full_name());
  }
  const Reflection& reflection = *message.GetReflection();
  if (!field.is_repeated()) return ConvertMessage(reflection.GetMessage(message, &field));
  nlohmann::json elements = nlohmann::json::array();
  for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
    elements.push_back(ConvertMessage(reflection.GetRepeatedMessage(message, &field, index)));
  }
  return elements;
}

// Unlike protobuf's own JSON mapping, this writes 64-bit integers as numbers.
nlohmann::json ConvertMessage(const Message& message) {
  nlohmann::json object = nlohmann::json::object();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *message.GetDescriptor()->field(index);
    object[field.name()] = ConvertField(message, field);
  }
  return object;
}

// A controller lists a removed node as unregistered until it restarts with a new process file.
void DropRemovedNodes(const ClusterConfig& config, pb::ClusterStatus& cluster) {
  const auto is_removed = [&config](const pb::ClusterStatus::Node& node) {
    return node.state() == "unregistered" && config.FindProcess(node.name()) == nullptr;
  };
  auto& nodes = *cluster.mutable_nodes();
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_removed), nodes.end());
}

// A controller does not know of a node that was added after its start, until that node registers.
void AddUnregisteredNodes(const ClusterConfig& config, pb::ClusterStatus& cluster) {
  for (const ProcessConfig* process : config.ListProcesses(ProcessKind::kStorage)) {
    if (std::ranges::count(cluster.nodes(), process->name, &pb::ClusterStatus::Node::name) > 0) continue;
    pb::ClusterStatus::Node& node = *cluster.add_nodes();
    node.set_name(process->name);
    node.set_site(process->site);
    node.set_state("unregistered");
    node.set_is_log_node(process->storage.is_log_node);
    if (node.is_log_node()) continue;
    for (pb::ClusterStatus::Site& site : *cluster.mutable_sites()) {
      if (site.name() == process->site) site.set_node_count(site.node_count() + 1);
    }
  }
}

// All hosts of a node save their refusals in one record. Keeps the refusal of Startup::CheckHostIsCurrent only if it
// comes from the host in `config`.
void ClearFormerHostRefusals(const ClusterConfig& config, pb::ClusterStatus& cluster) {
  for (pb::ClusterStatus::Node& node : *cluster.mutable_nodes()) {
    const std::string prefix = fmt::format("node {} has moved from host ", node.name());
    if (!node.refusal().starts_with(prefix)) continue;
    const std::string suffix = node.refusal().substr(prefix.size());
    const ProcessConfig* process = config.FindProcess(node.name());
    if (process != nullptr && !IsSameHost(suffix.substr(0, suffix.find(' ')), process->host)) node.clear_refusal();
  }
}

std::string DescribeHostMismatch(const ClusterConfig& config, const pb::ClusterStatus& cluster) {
  for (const pb::ClusterStatus::Node& node : cluster.nodes()) {
    const ProcessConfig* process = config.FindProcess(node.name());
    if (process == nullptr || node.state() != "up") continue;
    std::string host = node.address().substr(0, node.address().rfind(':'));
    if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
    if (!IsSameHost(host, process->host)) {
      return fmt::format("{} runs on {}, but the cluster file has the host {}; stop it, and start it there",
                         node.name(), host, process->host);
    }
  }
  return "";
}

void FetchUnlistedEtcdVoters(ClusterClient& client, StatusReport& report) {
  const auto peers = client.GetEtcd().ListMembers(GetTime() + kMemberRequestTimeout);
  if (!peers.ok()) return;
  for (const metadata::EtcdMember& peer : ListUnlistedVoters(client.GetConfig(), *peers)) {
    report.unlisted_etcd_voters.push_back(peer.name.empty() ? peer.peer_urls.at(0) : peer.name);
  }
}

// A StatusReport does not wait for the standby controllers, as a silent one would delay every status.
std::string DescribeUnhealthyControllers(ClusterClient& client) {
  std::vector<std::string> crashing_names;
  std::string lost_commits;
  const std::vector<std::string> names = client.ListUnhealthyControllers(crashing_names, lost_commits);
  if (!lost_commits.empty()) return lost_commits;
  if (!names.empty()) return "these controllers do not reply, or cannot read etcd: " + FormatShortList(names);
  if (crashing_names.empty()) return "";
  std::ranges::sort(crashing_names);
  return fmt::format("these controllers have crashed repeatedly, and have not run for {} s since: {}",
                     kStableRunDuration / 1s, FormatShortList(crashing_names));
}

// A process that misses the moves of all members has no address left from which to learn the new ones.
std::string DescribeAddressAnnouncement(ClusterClient& client) {
  const std::vector<pb::EtcdMemberState> states = client.FetchEtcdMemberStates();
  const auto state = std::ranges::find_if(states, &pb::EtcdMemberState::is_announcing_address);
  return state == states.end() ? ""
                               : fmt::format("the processes may not have read the address of {} yet", state->name());
}

}  // namespace

std::vector<ProxyStatus> ListProxyStatuses(const ClusterConfig& config, const std::vector<pb::ServerStatus>& servers) {
  const pb::ServerStatus* writer = FindWriter(servers);
  std::vector<ProxyStatus> statuses;
  for (const ProcessConfig* proxy : config.ListProcesses(ProcessKind::kProxy)) {
    ProxyStatus& status = statuses.emplace_back(ProxyStatus{.name = proxy->name, .site = proxy->site});
    for (const pb::ServerStatus& server : servers) {
      const auto link = std::ranges::find(server.proxies(), proxy->name, &pb::ServerStatus::Proxy::name);
      if (link == server.proxies().end()) continue;
      status.follows_writer |= &server == writer;
      status.session_count += link->session_count();
    }
  }
  return statuses;
}

std::string StatusReport::GetWriteRefusal() const {
  const bool has_open_writer = FindWriter(servers) != nullptr && FindWriter(servers)->write_refusal().empty();
  // Neither a failover nor a repair can start before that wait ends.
  if (!etcd_wait.empty() && !has_open_writer) return etcd_wait;
  if (const pb::ServerStatus* writer = FindWriter(servers)) return writer->write_refusal();
  // The controller may still have the last reply of a writer that accepted writes.
  if (cluster && cluster->blocked_segments_size() > 0 && !cluster->write_refusal().empty()) {
    return cluster->write_refusal();
  }
  if (!HasEtcdLeader()) return "no server is the writer, and etcd has no majority";
  if (cluster && cluster->restore().is_running()) return DescribeRestore(cluster->restore());
  if (cluster && !cluster->has_volume()) return "the volume has not been created yet";
  return "no server is the writer";
}

const pb::ClusterStatus& StatusReport::GetStorageStatus() const {
  if (surveyed_storage) return *surveyed_storage;
  return cluster ? *cluster : pb::ClusterStatus::default_instance();
}

std::string StatusReport::DescribeHealthProblem(std::chrono::duration<double> max_report_age) const {
  if (std::string wait = DescribeWait(*this); !wait.empty()) return wait;
  if (std::string refusal = GetWriteRefusal(); !refusal.empty()) return refusal;
  if (!unhealthy_etcd_members.empty()) return fmt::format("{} is not healthy", unhealthy_etcd_members.front());
  if (!unlisted_etcd_voters.empty()) {
    return fmt::format(
        "etcd has voters that the cluster file lacks: {}. `hexad member replace` of any member removes them",
        FormatShortList(unlisted_etcd_voters));
  }
  const pb::ServerStatus& writer = *FindWriter(servers);
  for (const pb::ServerStatus& server : servers) {
    if (&server == &writer) continue;
    if (server.role() != pb::ServerStatus::REPLICA)
      return fmt::format("the role of {} is {}", server.name(), FormatRole(server.role()));
    if (std::ranges::count(writer.replicas(), server.name(), &pb::ServerStatus::Replica::name) == 0) {
      return fmt::format("{} is not attached to the writer", server.name());
    }
  }
  if (!cluster || cluster->controller() != cluster->active_controller()) return "no active controller replies";
  if (!cluster->unknown_reason().empty()) return cluster->unknown_reason();
  if (!cluster->lost_commits().empty()) return cluster->lost_commits();
  if (!host_mismatch.empty()) return host_mismatch;
  for (const pb::ClusterStatus::Node& node : cluster->nodes()) {
    if (node.state() != "up") return fmt::format("the state of {} is {}", node.name(), node.state());
    if (node.invalid_page_count() > 0) {
      return fmt::format("{} holds {} pages to which a committed redo record did not apply; its log names them",
                         node.name(), node.invalid_page_count());
    }
    if (node.is_low_on_space()) {
      return fmt::format("{} is low on disk space; delete data, or add a node to site {}", node.name(), node.site());
    }
  }
  if (cluster->min_live_copies() < controller::kCopiesPerSegment) {
    return fmt::format("a segment has {} live copies", cluster->min_live_copies());
  }
  if (const auto& missing_nodes = cluster->log_segment().missing_nodes(); !missing_nodes.empty()) {
    return fmt::format("the log segment has no live voter on {}", FormatShortList(missing_nodes));
  }
  if (cluster->unverified_copy_count() > 0)
    return fmt::format("{} copies are unverified", cluster->unverified_copy_count());
  if (cluster->lagging_copy_count() > 0) return fmt::format("{} copies are catching up", cluster->lagging_copy_count());
  if (cluster->is_lag_unknown()) return "the controller does not know yet whether every copy has caught up";
  if (cluster->diverged_copy_count() > 0) return fmt::format("{} copies have diverged", cluster->diverged_copy_count());
  if (cluster->volume_epoch() != writer.epoch() || cluster->node_report_age_seconds() > max_report_age.count()) {
    return "the controller's view is not current";
  }
  return "";
}

StatusReport FetchStatusReport(ClusterClient& client, bool include_segments) {
  StatusReport report{.etcd_member_count = client.GetConfig().ListProcesses(ProcessKind::kEtcd).size(),
                      .is_local = client.GetConfig().is_local};
  const std::array<std::function<void()>, 4> queries = {
      [&] { report.servers = client.FetchServerStatuses(); },
      [&] { report.cluster = client.FetchControllerStatus(include_segments, &report.controllers_without_backup); },
      [&] { report.unhealthy_etcd_members = client.ListUnhealthyEtcdMembers(); },
      [&] { report.etcd_wait = client.DescribeEtcdWait(); },
  };
  RunConcurrently(queries.size(), queries.size(), [&](size_t index) { queries[index](); });
  report.proxies = ListProxyStatuses(client.GetConfig(), report.servers);
  if (report.cluster) DropRemovedNodes(client.GetConfig(), *report.cluster);
  if (report.IsStorageKnown()) AddUnregisteredNodes(client.GetConfig(), *report.cluster);
  if (report.unhealthy_etcd_members.empty()) FetchUnlistedEtcdVoters(client, report);
  if (!report.HasEtcdLeader() && report.etcd_wait.empty()) {
    for (const auto& member : client.FetchEtcdMemberStates()) report.running_etcd_members.insert(member.name());
  }
  if (!report.IsStorageKnown() && report.HasEtcdLeader()) {
    report.surveyed_storage = SurveyStorageNodes(client, report.is_growth_requested);
  }
  if (report.cluster) ClearFormerHostRefusals(client.GetConfig(), *report.cluster);
  if (report.cluster) report.host_mismatch = DescribeHostMismatch(client.GetConfig(), *report.cluster);
  if (report.surveyed_storage) ClearFormerHostRefusals(client.GetConfig(), *report.surveyed_storage);
  return report;
}

std::string WaitUntilHealthy(ClusterClient& client, TimePoint start_time, TimePoint deadline,
                             const std::function<void()>& handle_problem) {
  for (ProgressReporter progress;; Sleep(2 * kPollPeriod)) {
    const Duration max_report_age = GetTime() - start_time;
    std::string problem = FetchStatusReport(client, /*include_segments=*/false).DescribeHealthProblem(max_report_age);
    if (problem.empty()) problem = DescribeUnhealthyControllers(client);
    if (problem.empty()) problem = DescribeAddressAnnouncement(client);
    if (!problem.empty()) handle_problem();
    if (problem.empty() || GetTime() >= deadline) return problem;
    progress.Report(problem);
  }
}

nlohmann::json ConvertStatusToJson(const StatusReport& report) {
  nlohmann::json json = ConvertMessage(report.cluster.value_or(pb::ClusterStatus()));
  if (!report.cluster) json["controller"] = nullptr;
  // A standby knows only which controller last wrote the record in etcd.
  if (json["controller"] != json["active_controller"]) json["active_controller"] = "";
  if (!report.cluster || (!report.cluster->has_volume() && !report.cluster->unknown_reason().empty()))
    json["min_live_copies"] = nullptr;

  json["servers"] = nlohmann::json::array();
  for (const pb::ServerStatus& server : report.servers) json["servers"].push_back(ConvertMessage(server));
  json["proxies"] = nlohmann::json::array();
  for (const ProxyStatus& proxy : report.proxies) {
    json["proxies"].push_back({{"name", proxy.name},
                               {"site", proxy.site},
                               {"follows_writer", proxy.follows_writer},
                               {"session_count", proxy.session_count}});
  }
  const pb::ServerStatus* writer = FindWriter(report.servers);
  json["writer"] = writer ? nlohmann::json(writer->name()) : nlohmann::json();
  const nlohmann::json writer_json = ConvertMessage(writer ? *writer : pb::ServerStatus());
  for (const char* key : {"redo_bytes_sent", "replica_bytes_sent", "page_reads", "page_read_requests",
                          "read_bytes_received", "durable_lsn"}) {
    json[key] = writer_json[key];
  }
  json["write_refusal"] = report.GetWriteRefusal();
  json["wait"] = DescribeWait(report);
  json["is_writable"] = report.GetWriteRefusal().empty();
  json["controllers_without_backup"] = report.controllers_without_backup;
  json["etcd_wait"] = report.etcd_wait;
  json["unhealthy_etcd_members"] = report.unhealthy_etcd_members;
  json["unlisted_etcd_voters"] = report.unlisted_etcd_voters;
  return json;
}

}  // namespace hexad
