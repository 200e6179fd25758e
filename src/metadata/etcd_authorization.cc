#include "metadata/etcd_authorization.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/escaping.h"
#include "metadata/keys.h"

namespace hexad::metadata {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxQuotedBytes = 100;

// Its methods throw a description of the first thing that is not permitted.
class RequestChecker {
 public:
  RequestChecker(HolderKind kind, std::string_view name) : kind_(kind), name_(name) {}

  void CheckTransaction(const Json& transaction) {
    CheckFields(transaction, {"compare", "success", "failure"});
    for (const Json& comparison : transaction.at("compare").get_ref<const Json::array_t&>()) {
      CheckStringFields(comparison, {"key", "target", "result", "mod_revision"});
      if (comparison.at("target") != "MOD" || comparison.at("result") != "EQUAL") Refuse("this comparison");
      if (comparison.at("mod_revision") == "0") absent_keys_.insert(DecodeKey(comparison.at("key")));
    }
    for (const Json& operation : transaction.at("success").get_ref<const Json::array_t&>()) CheckOperation(operation);
    for (const Json& operation : transaction.at("failure").get_ref<const Json::array_t&>()) {
      CheckFields(operation, {"request_range"});
      CheckOperation(operation);
    }
  }

  void CheckRead(const Json& range) const {
    CheckStringFields(range, {"key", "range_end", "min_mod_revision"});
    const std::string begin = DecodeKey(range.at("key"));
    const std::string end = range.contains("range_end") ? DecodeKey(range.at("range_end")) : begin + '\0';
    // Only servers and archivers need the users' verifiers. To etcd, an end of "\0" means no end.
    if (kind_ != HolderKind::kServer && kind_ != HolderKind::kArchiver &&
        (end <= begin || begin.starts_with(kUserPrefix) || (begin < kUserPrefix && end > kUserPrefix) ||
         (begin <= kUserChangesKey && end > kUserChangesKey))) {
      Refuse(fmt::format("reading {:?}", begin.substr(0, kMaxQuotedBytes)));
    }
  }

 private:
  [[noreturn]] static void Refuse(const std::string& action) { throw std::invalid_argument(action); }

  // etcd also accepts other spellings of a field, nested transactions, leases and previous values.
  static void CheckFields(const Json& object, std::initializer_list<std::string_view> permitted_names) {
    for (const auto& [name, value] : object.get_ref<const Json::object_t&>()) {
      if (std::ranges::count(permitted_names, name) == 0) {
        Refuse(fmt::format("the field {:?}", name.substr(0, kMaxQuotedBytes)));
      }
    }
  }

  static void CheckStringFields(const Json& object, std::initializer_list<std::string_view> permitted_names) {
    CheckFields(object, permitted_names);
    if (!std::ranges::all_of(object, &Json::is_string)) Refuse("a nested value");
  }

  static std::string DecodeKey(const Json& field) {
    const auto& text = field.get_ref<const std::string&>();
    std::string key;
    if (!absl::Base64Unescape(text, &key) || absl::Base64Escape(key) != text) Refuse("a key that is not plain base64");
    return key;
  }

  void CheckOperation(const Json& operation) const {
    CheckFields(operation, {"request_range", "request_put", "request_delete_range"});
    for (const auto& [type, request] : operation.items()) {
      if (type == "request_range") {
        CheckRead(request);
        continue;
      }
      CheckStringFields(request, {"key", "value"});
      if (const std::string key = DecodeKey(request.at("key")); !MayWrite(key)) {
        Refuse(fmt::format("writing {:?}", key.substr(0, kMaxQuotedBytes)));
      }
    }
  }

  [[nodiscard]] bool MayWrite(const std::string& key) const {
    const auto is_one_of = [&key](std::initializer_list<std::string> keys) {
      return std::ranges::count(keys, key) > 0;
    };
    switch (kind_) {
      case HolderKind::kStorage:
        return is_one_of({kNodePrefix + name_, kRunPrefix + name_, kHostPrefix + name_, GetMarkerKey(kNodePrefix)}) ||
               key.starts_with(kFormerDiskPrefix + name_ + "/");
      case HolderKind::kServer:
        return is_one_of({kVolumeKey, kLeaseKey, kSwitchoverKey, kHostPrefix + name_});
      case HolderKind::kController:
      case HolderKind::kArchiver:
        return key.starts_with(kSegmentPrefix) || key.starts_with(kIndexPrefix) ||
               key.starts_with(kWalPositionPrefix) || key.starts_with(GetMarkerKey(kSegmentPrefix)) ||
               is_one_of({kControllerKey, kHistoryKey, kFormatKey, kHostPrefix + name_}) ||
               // Those of a restored volume, with which they are created.
               (key.starts_with(kUserPrefix) && absent_keys_.contains(kVolumeKey)) ||
               (key == kBackupHeadKey && kind_ == HolderKind::kArchiver) ||
               // It creates these three, and never changes them.
               (is_one_of({kVolumeKey, kRestoreKey, kUserPrefix + std::string(kInitialUserName)}) &&
                absent_keys_.contains(key));
      default:
        return false;
    }
  }

  const HolderKind kind_;
  const std::string name_;
  // The transaction's writes apply only if these keys do not exist.
  std::set<std::string> absent_keys_;
};

}  // namespace

absl::StatusOr<std::string> AuthorizeEtcdRequest(HolderKind kind, std::string_view holder_name, std::string_view path,
                                                 std::string body) {
  if (kind == HolderKind::kOperator || kind == HolderKind::kEtcd) return body;
  std::string action = fmt::format("{:?}", path.substr(0, kMaxQuotedBytes));
  try {
    if (kind != HolderKind::kProxy && (path == "/v3/kv/txn" || path == "/v3/kv/range")) {
      const Json request = Json::parse(body);
      RequestChecker checker(kind, holder_name);
      path == "/v3/kv/txn" ? checker.CheckTransaction(request) : checker.CheckRead(request);
      return request.dump();
    }
  } catch (const std::invalid_argument& refusal) {
    action = refusal.what();
  } catch (const Json::exception&) {
    action = "a malformed request";
  }
  return MakeError(absl::StatusCode::kPermissionDenied, "the {} certificate of {} does not permit {}",
                   FormatHolderKind(kind), holder_name, action);
}

}  // namespace hexad::metadata
