#include "metadata/etcd_authorization.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "absl/strings/escaping.h"

namespace hexad::metadata {
namespace {

using enum HolderKind;
using Kinds = std::set<HolderKind>;

std::string FormatKey(const std::string& key) { return fmt::format(R"("key":"{}")", absl::Base64Escape(key)); }

std::string FormatPut(const std::string& key) { return fmt::format(R"({{"request_put":{{{}}}}})", FormatKey(key)); }

std::string FormatRange(const std::string& begin, const std::string& end) {
  return fmt::format(R"({{"request_range":{{{},"range_end":"{}"}}}})", FormatKey(begin), absl::Base64Escape(end));
}

std::string FormatTransaction(const std::string& success, const std::string& absent_key = "/unrelated",
                              const std::string& failure = "") {
  return fmt::format(
      R"({{"compare":[{{{},"target":"MOD","result":"EQUAL","mod_revision":"0"}}],"success":[{}],"failure":[{}]}})",
      FormatKey(absent_key), success, failure);
}

// Of the kinds that are restricted, each with the name "n1".
Kinds ListPermittedKinds(const std::string& body, std::string_view path = "/v3/kv/txn") {
  Kinds kinds;
  for (const HolderKind kind : {kStorage, kController, kServer, kProxy}) {
    const absl::Status status = AuthorizeEtcdRequest(kind, "n1", path, body).status();
    EXPECT_TRUE(status.ok() || absl::IsPermissionDenied(status)) << status;
    if (status.ok()) kinds.insert(kind);
  }
  EXPECT_TRUE(AuthorizeEtcdRequest(kOperator, "admin", path, body).ok());
  return kinds;
}

TEST(EtcdAuthorizationTest, EachKindWritesOnlyItsOwnKeys) {
  const std::vector<std::pair<std::string, Kinds>> cases = {
      {"/hexad/nodes/n1", {kStorage}},
      {"/hexad/runs/n1", {kStorage}},
      {"/hexad/former_disks/n1/0a", {kStorage}},
      {"/hexad/nodes/n10", {}},
      {"/hexad/runs/n2", {}},
      {"/hexad/former_disks/n10/0a", {}},
      {"/hexad/volume", {kServer}},
      {"/hexad/lease", {kServer}},
      {"/hexad/hosts/n1", {kStorage, kController, kServer}},
      {"/hexad/hosts/n10", {}},
      {"/hexad/controller", {kController}},
      {"/hexad/segments/0/1", {kController}},
      {"/hexad/node_segments/n1/1", {kController}},
      {"/hexad/wal_positions/n1", {kController}},
      {"/hexad/format", {kController}},
      {"/hexad/users/hexad", {}},
      {"/hexad/user_changes", {}},
      {"/hexad/backup_head", {}},
      {"/hexad/restore", {}},
      {"/hexad/revocations/n1", {}},
  };
  for (const auto& [key, expected_kinds] : cases) {
    EXPECT_EQ(ListPermittedKinds(FormatTransaction(FormatPut(key))), expected_kinds) << key;
    const std::string deletion = fmt::format(R"({{"request_delete_range":{{{}}}}})", FormatKey(key));
    EXPECT_EQ(ListPermittedKinds(FormatTransaction(deletion)), expected_kinds) << key;
  }
}

TEST(EtcdAuthorizationTest, ControllerOnlyCreatesVolumeAndInitialUser) {
  const auto create_key = [](const std::string& key) {
    return ListPermittedKinds(FormatTransaction(FormatPut(key), key));
  };
  EXPECT_EQ(create_key("/hexad/users/hexad"), Kinds{kController});
  EXPECT_EQ(create_key("/hexad/volume"), (Kinds{kController, kServer}));
  EXPECT_EQ(create_key("/hexad/restore"), Kinds{kController});
  EXPECT_EQ(create_key("/hexad/users/guest"), Kinds{});
  EXPECT_EQ(ListPermittedKinds(FormatTransaction("", "/hexad/users/hexad", FormatPut("/hexad/users/hexad"))), Kinds{});
}

TEST(EtcdAuthorizationTest, ControllerCreatesOtherUsersOnlyWithTheVolume) {
  EXPECT_EQ(ListPermittedKinds(FormatTransaction(FormatPut("/hexad/users/guest"), "/hexad/volume")),
            Kinds{kController});
}

TEST(EtcdAuthorizationTest, ArchiverIsAControllerThatReadsUsers) {
  const auto is_permitted = [](const std::string& operation) {
    return AuthorizeEtcdRequest(kArchiver, "n1", "/v3/kv/txn", FormatTransaction(operation)).ok();
  };
  EXPECT_TRUE(is_permitted(FormatRange("/hexad/users/", "/hexad/users0")));
  EXPECT_TRUE(is_permitted(FormatPut("/hexad/controller")));
  EXPECT_TRUE(is_permitted(FormatPut("/hexad/backup_head")));
  EXPECT_FALSE(is_permitted(FormatPut("/hexad/users/guest")));
  EXPECT_FALSE(is_permitted(FormatPut("/hexad/volume")));
}

TEST(EtcdAuthorizationTest, OnlyServersReadUsers) {
  for (const auto& [begin, end] : std::vector<std::pair<std::string, std::string>>{
           {"/hexad/users/", "/hexad/users0"}, {"/hexad/", "/hexad0"}, {"/", {'\0'}}, {"/hexad/users/hexad", ""}}) {
    EXPECT_EQ(ListPermittedKinds(FormatTransaction(FormatRange(begin, end))), Kinds{kServer}) << begin;
  }
  for (const char* key : {"/hexad/users/hexad", "/hexad/user_changes"}) {
    EXPECT_EQ(ListPermittedKinds("{" + FormatKey(key) + "}", "/v3/kv/range"), Kinds{kServer}) << key;
  }
  EXPECT_EQ(ListPermittedKinds(FormatTransaction(FormatRange("/hexad/nodes/", "/hexad/nodes0"))).size(), 3);
}

TEST(EtcdAuthorizationTest, RefusesFormsThatTheClientNeverSends) {
  const std::string own_key = FormatKey("/hexad/nodes/n1");
  for (const std::string& operation : {
           fmt::format(R"({{"requestPut":{{{}}}}})", own_key),
           fmt::format(R"({{"request_delete_range":{{{},"range_end":"AA=="}}}})", own_key),
           fmt::format(R"({{"request_put":{{{},"lease":"1"}}}})", own_key),
           fmt::format(R"({{"request_put":{{{},"value":{}{}}}}})", own_key, std::string(100'000, '['),
                       std::string(100'000, ']')),
           fmt::format(R"({{"request_txn":{}}})", FormatTransaction(FormatPut("/hexad/nodes/n1"))),
           std::string("7"),
           std::string("{"),
       }) {
    EXPECT_EQ(ListPermittedKinds(FormatTransaction(operation)), Kinds{}) << operation.substr(0, 80);
  }
  for (const char* path :
       {"/v3/kv/put", "/v3/cluster/member/remove", "/v3/maintenance/snapshot", "/hexad/member_state"}) {
    EXPECT_EQ(ListPermittedKinds("{" + own_key + "}", path), Kinds{}) << path;
  }
}

TEST(EtcdAuthorizationTest, PassesOnOnlyTheFieldThatWasChecked) {
  const std::string operation =
      fmt::format(R"({{"request_put":{{{},{}}}}})", FormatKey("/hexad/users/guest"), FormatKey("/hexad/nodes/n1"));
  EXPECT_THAT(*AuthorizeEtcdRequest(kStorage, "n1", "/v3/kv/txn", FormatTransaction(operation)),
              testing::Not(testing::HasSubstr(FormatKey("/hexad/users/guest"))));
}

}  // namespace
}  // namespace hexad::metadata
