// The JSON encoding of etcd's v3 API: bytes are base64, 64-bit integers are strings, and zero values are omitted.
#include "metadata/etcd_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "absl/strings/escaping.h"
#include "metadata/etcd_gateway.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::metadata {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxCheapOperationCount = 32;

// The lowest key above every key with `prefix`. For etcd, "\0" stands for the end of the key space.
std::string GetPrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') {
    prefix.pop_back();
  }
  if (prefix.empty()) {
    return {'\0'};
  }
  ++prefix.back();
  return prefix;
}

// The decoders throw on a malformed reply; DecodeReply converts that to a status.

const Json& GetArray(const Json& object, const char* name) {
  static const Json kEmptyArray = Json::array();
  return object.contains(name) ? object.at(name) : kEmptyArray;
}

uint64_t GetInteger(const Json& object, const char* name) { return std::stoull(object.at(name).get<std::string>()); }

std::string GetBytes(const Json& object, const char* name) {
  std::string bytes;
  if (object.contains(name) && !absl::Base64Unescape(object.at(name).get_ref<const std::string&>(), &bytes)) {
    throw std::invalid_argument(fmt::format("field {} is not base64", name));
  }
  return bytes;
}

KeyValueResult DecodeResult(const Json& reply) {
  KeyValueResult result{.comparisons_held = reply.value("succeeded", false),
                        .revision = static_cast<Revision>(GetInteger(reply.at("header"), "revision"))};
  for (const Json& response : GetArray(reply, "responses")) {
    if (!response.contains("response_range")) {
      continue;
    }
    std::vector<KeyValue>& entries = result.reads.emplace_back();
    for (const Json& entry : GetArray(response.at("response_range"), "kvs")) {
      entries.push_back(
          {GetBytes(entry, "key"), GetBytes(entry, "value"), static_cast<Revision>(GetInteger(entry, "mod_revision"))});
    }
  }
  return result;
}

std::vector<EtcdMember> DecodeMembers(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : GetArray(reply, "members")) {
    members.push_back({.id = GetInteger(member, "ID"),
                       .name = member.value("name", ""),
                       .peer_urls = GetArray(member, "peerURLs").get<std::vector<std::string>>(),
                       .client_urls = GetArray(member, "clientURLs").get<std::vector<std::string>>(),
                       .cluster_id = GetInteger(reply.at("header"), "cluster_id")});
  }
  return members;
}

template <typename Result>
absl::StatusOr<Result> DecodeReply(const absl::StatusOr<EtcdGateway::Reply>& reply, Result (*decode)(const Json&)) {
  HEXAD_RETURN_IF_ERROR(reply.status());
  try {
    return decode(Json::parse(reply->body));
  } catch (const std::exception& error) {
    return MakeError(absl::StatusCode::kInternal, "malformed reply from etcd: {}", error.what());
  }
}

// True if applying the transaction falsifies one of its own comparisons, so that a duplicate has no effect.
bool IsAppliedAtMostOnce(const KeyValueTransaction& transaction) {
  return std::ranges::any_of(transaction.comparisons, [&](const KeyValueTransaction::Comparison& comparison) {
    return std::ranges::any_of(transaction.writes, [&](const KeyValueTransaction::Write& write) {
      return write.key == comparison.key && !write.is_deletion;
    });
  });
}

absl::StatusOr<EtcdGateway::Reply> PostTransaction(EtcdGateway& gateway, const KeyValueTransaction& transaction,
                                                   TimePoint deadline) {
  const std::string path = "/v3/kv/txn";
  if (!transaction.writes.empty() && !IsAppliedAtMostOnce(transaction)) {
    return gateway.PostOnce(path, EncodeTransaction(transaction), deadline);
  }
  if (transaction.is_large_scan || transaction.reads.size() + transaction.writes.size() > kMaxCheapOperationCount) {
    return gateway.PostExpensive(path, EncodeTransaction(transaction), deadline);
  }
  if (transaction.writes.empty()) return gateway.PostRead(path, EncodeTransaction(transaction), deadline);
  return gateway.PostWithFailover(path, EncodeTransaction(transaction), deadline);
}

}  // namespace

std::string EncodeTransaction(const KeyValueTransaction& transaction) {
  Json comparisons = Json::array();
  for (const KeyValueTransaction::Comparison& comparison : transaction.comparisons) {
    comparisons.push_back({{"key", absl::Base64Escape(comparison.key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(comparison.modified_revision)}});
  }
  Json success = Json::array();
  for (const KeyValueTransaction::Write& write : transaction.writes) {
    Json& request = success.emplace_back()[write.is_deletion ? "request_delete_range" : "request_put"];
    request["key"] = absl::Base64Escape(write.key);
    if (!write.is_deletion) {
      request["value"] = absl::Base64Escape(write.value);
    }
  }
  Json failure = Json::array();
  for (const KeyValueTransaction::Read& read : transaction.reads) {
    Json& request = success.emplace_back()["request_range"];
    request["key"] = absl::Base64Escape(read.key);
    if (read.is_prefix) {
      request["range_end"] = absl::Base64Escape(GetPrefixEnd(read.key));
    }
    if (read.min_modified_revision > 0) {
      request["min_mod_revision"] = std::to_string(read.min_modified_revision);
    }
    if (!transaction.comparisons.empty()) {
      failure.push_back(success.back());
    }
  }
  return Json{{"compare", std::move(comparisons)}, {"success", std::move(success)}, {"failure", std::move(failure)}}
      .dump();
}

EtcdClient::EtcdClient(Environment& environment, EtcdClientOptions options)
    : environment_(environment),
      options_(std::move(options)),
      gateways_{std::make_shared<EtcdGateway>(environment, options_)} {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::SetEndpoints(std::vector<EtcdEndpoint> endpoints) {
  const std::scoped_lock lock(mutex_);
  options_.endpoints = std::move(endpoints);
  gateways_.push_back(std::make_shared<EtcdGateway>(environment_, options_));
}

EtcdGateway& EtcdClient::GetGateway() {
  const std::scoped_lock lock(mutex_);
  return *gateways_.back();
}

absl::StatusOr<KeyValueResult> EtcdClient::Execute(const KeyValueTransaction& transaction, TimePoint deadline) {
  const absl::StatusOr<EtcdGateway::Reply> reply = PostTransaction(GetGateway(), transaction, deadline);
  HEXAD_ASSIGN_OR_RETURN(KeyValueResult result, DecodeReply(reply, DecodeResult));
  if (const std::scoped_lock lock(mutex_); !std::exchange(has_reply_, true)) first_reply_arrived_.NotifyAll();
  if (result.reads.size() != transaction.reads.size()) {
    return MakeError(absl::StatusCode::kInternal, "etcd answered {} of {} reads", result.reads.size(),
                     transaction.reads.size());
  }
  if (!transaction.writes.empty() && !result.comparisons_held && reply->may_be_duplicate) {
    RecordProbe("metadata.etcd_ambiguous_comparison");
    return absl::UnknownError("a comparison failed, possibly because another etcd member applied the same transaction");
  }
  return result;
}

bool EtcdClient::WaitForFirstReply(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!has_reply_) first_reply_arrived_.Wait(lock, deadline);
  return has_reply_;
}

absl::StatusOr<std::vector<EtcdMember>> EtcdClient::ListMembers(TimePoint deadline) {
  return DecodeReply(GetGateway().PostWithFailover("/v3/cluster/member/list", "{}", deadline), DecodeMembers);
}

absl::StatusOr<std::vector<EtcdMember>> EtcdClient::AddMember(const std::string& peer_url, TimePoint deadline) {
  const Json request = {{"peerURLs", Json::array({peer_url})}};
  const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
  return DecodeReply(GetGateway().PostOnce("/v3/cluster/member/add", body, deadline), DecodeMembers);
}

absl::Status EtcdClient::RemoveMember(uint64_t member_id, TimePoint deadline) {
  const Json request = {{"ID", std::to_string(member_id)}};
  return GetGateway().PostOnce("/v3/cluster/member/remove", request.dump(), deadline).status();
}

absl::Status EtcdClient::UpdateMember(uint64_t member_id, const std::string& peer_url, TimePoint deadline) {
  const Json request = {{"ID", std::to_string(member_id)}, {"peerURLs", Json::array({peer_url})}};
  const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
  return GetGateway().PostOnce("/v3/cluster/member/update", body, deadline).status();
}

}  // namespace hexad::metadata
