// The contract of ObjectStore. tests/integration/test_backup_s3.py runs the tests for S3, against MinIO.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/store/s3_credentials.h"
#include "backup/store/s3_store.h"
#include "backup/store/store_location.h"
#include "runtime/fiber.h"
#include "runtime/host/files.h"
#include "simulation/simulated_object_store.h"
#include "unit/runtime/test_support.h"

namespace hexad::backup {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string GetS3Endpoint() { return GetFirstVariable({"HEXAD_TEST_S3_ENDPOINT"}); }

class ObjectStoreTest : public RuntimeTest, public testing::WithParamInterface<std::string> {
 protected:
  ObjectStore& OpenStore() {
    if (GetParam() == "simulated") return simulated_store_;
    if (GetParam() == "directory") return *GetValue(OpenObjectStore({"file://" + directory_.string()}));
    // The prefix has characters that a signature must encode.
    return *new S3Store({.endpoint = GetS3Endpoint(),
                         .region = "us-east-1",
                         .bucket = "test",
                         .prefix = fmt::format("a b+c&d=é<%/{}/", directory_.filename().string()),
                         .list_page_size = 2});
  }

  static std::vector<std::string> ListNames(ObjectStore& store, const std::string& directory) {
    std::vector<std::string> names;
    for (const ObjectInfo& object : GetValue(store.ListObjects(directory))) {
      names.push_back(fmt::format("{}:{}", object.name, object.size_bytes));
    }
    return names;
  }

 private:
  simulation::SimulatedObjectStore simulated_store_;
};

TEST_P(ObjectStoreTest, ReadsRangesOfWhatWasCreatedFirst) {
  CreateEnvironment().RunFiber([&] {
    ObjectStore& store = OpenStore();
    const std::string contents = MakeRandomBytes(5 << 20);
    EXPECT_EQ(store.ReadObject("a/b", 0, 1).status().code(), StatusCode::kNotFound);
    ASSERT_THAT(store.CreateObject("a/b", contents), IsOk());
    EXPECT_EQ(store.CreateObject("a/b", MakeRandomBytes(5 << 20)).code(), StatusCode::kAlreadyExists);
    EXPECT_TRUE(GetValue(store.ReadObject("a/b", 0, 6 << 20)) == contents);
    EXPECT_EQ(GetValue(store.ReadObject("a/b", 7, 3)), contents.substr(7, 3));
    EXPECT_EQ(GetValue(store.ReadObject("a/b", contents.size() - 2, 9)), contents.substr(contents.size() - 2));
    EXPECT_EQ(GetValue(store.ReadObject("a/b", contents.size(), 9)), "");
    ASSERT_THAT(store.CreateObject("empty", ""), IsOk());
    EXPECT_EQ(GetValue(store.ReadObject("empty", 0, 9)), "");
  });
}

TEST_P(ObjectStoreTest, ListsOneDirectoryAndDeletes) {
  CreateEnvironment().RunFiber([&] {
    ObjectStore& store = OpenStore();
    EXPECT_THAT(ListNames(store, "v/"), ElementsAre());
    for (const char* name : {"v/e", "v/a", "v/c/1", "v/c/2", "v/d", "v/b", "va"}) {
      ASSERT_THAT(store.CreateObject(name, name), IsOk());
    }
    EXPECT_THAT(ListNames(store, "v/"), ElementsAre("a:3", "b:3", "c/:0", "d:3", "e:3"));
    EXPECT_THAT(store.DeleteObject("v/c/1"), IsOk());
    EXPECT_THAT(store.DeleteObject("v/c/1"), IsOk());
    EXPECT_THAT(ListNames(store, "v/c/"), ElementsAre("2:5"));
  });
}

TEST_P(ObjectStoreTest, ExactlyOneConcurrentCreationSucceeds) {
  CreateEnvironment().RunFiber([&] {
    ObjectStore& store = OpenStore();
    for (int round = 0; round < 10; ++round) {
      const std::string name = fmt::format("log/{}", round);
      std::vector<std::string> winners;
      RunConcurrently(4, 4, [&](size_t index) {
        const absl::Status status = store.CreateObject(name, std::to_string(index));
        if (status.ok()) winners.push_back(std::to_string(index));
        EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
      });
      EXPECT_THAT(winners, ElementsAre(GetValue(store.ReadObject(name, 0, 9))));
    }
  });
}

std::vector<std::string> ListStoreKinds() {
  return GetS3Endpoint().empty() ? std::vector<std::string>{"directory", "simulated"} : std::vector<std::string>{"s3"};
}

INSTANTIATE_TEST_SUITE_P(Kinds, ObjectStoreTest, testing::ValuesIn(ListStoreKinds()),
                         [](const auto& information) { return information.param; });

using StoreErrorTest = RuntimeTest;

TEST_F(StoreErrorTest, MissingDirectoryIsNeitherCreatedNorTakenForEmpty) {
  CreateEnvironment().RunFiber([&] {
    ObjectStore& store = *GetValue(OpenObjectStore({fmt::format("file://{}/mount", directory_.string())}));
    for (const absl::Status& status : {store.CreateObject("a/b", ""), store.ReadObject("a/b", 0, 1).status(),
                                       store.ListObjects("a/").status(), store.DeleteObject("a/b")}) {
      EXPECT_THAT(status, HasError(StatusCode::kUnavailable, "/mount"));
    }
    EXPECT_FALSE(std::filesystem::exists(directory_ / "mount"));
  });
}

TEST_F(StoreErrorTest, RefusedConnectionIsUnavailable) {
  const ReservedPort port;
  WriteFile(directory_ / "credentials", "[default]\naws_access_key_id = id\naws_secret_access_key = s3cret\n");
  unsetenv("AWS_PROFILE");
  CreateEnvironment().RunFiber([&] {
    ObjectStore& store = *GetValue(OpenObjectStore({.url = "s3://bucket/prefix",
                                                    .endpoint = "http://" + port.GetAddress(),
                                                    .credentials_file = directory_ / "credentials"}));
    const absl::Status status = store.ReadObject("a", 0, 1).status();
    EXPECT_THAT(status, HasError(StatusCode::kUnavailable, "/bucket/prefix/a"));
    EXPECT_THAT(GetMessage(status), Not(HasSubstr("s3cret")));
  });
}

TEST_F(StoreErrorTest, CredentialsComeFromTheFileThenTheVariablesThenTheSharedFile) {
  const std::string file = directory_ / "credentials";
  WriteFile(file,
            "[default]\r\naws_access_key_id=one\r\naws_secret_access_key = a=b\r\n"
            "# comment\n[other]\naws_access_key_id = two\naws_secret_access_key = c\naws_session_token = t\n");
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_SESSION_TOKEN", "AWS_SECRET_ACCESS_KEY"})
    unsetenv(name);
  setenv("AWS_SHARED_CREDENTIALS_FILE", (file + ".missing").c_str(), 1);
  EXPECT_THAT(LoadS3Credentials("").status(), HasError(StatusCode::kUnauthenticated, "no S3 credentials"));
  setenv("AWS_SHARED_CREDENTIALS_FILE", file.c_str(), 1);
  EXPECT_EQ(GetValue(LoadS3Credentials("")).secret_access_key, "a=b");
  setenv("AWS_PROFILE", "other", 1);
  EXPECT_EQ(GetValue(LoadS3Credentials("")).session_token, "t");
  setenv("AWS_ACCESS_KEY_ID", "three", 1);
  EXPECT_THAT(LoadS3Credentials("").status(), HasError(StatusCode::kUnauthenticated, "lacks"));
  setenv("AWS_SECRET_ACCESS_KEY", "d", 1);
  EXPECT_EQ(GetValue(LoadS3Credentials("")).access_key_id, "three");
  EXPECT_EQ(GetValue(LoadS3Credentials(file)).access_key_id, "two");
  setenv("AWS_SESSION_TOKEN", "t\r\nHost: other", 1);
  EXPECT_THAT(LoadS3Credentials("").status(), HasError(StatusCode::kUnauthenticated, "control character"));
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_SESSION_TOKEN", "AWS_SECRET_ACCESS_KEY"})
    unsetenv(name);
}

TEST(StoreUrl, AcceptsOnlyAnAbsolutePathOrABucket) {
  EXPECT_EQ(ParseStoreUrl("file:///a/b/").value().path, "/a/b");
  EXPECT_EQ(ParseStoreUrl("s3://bucket").value().path, "");
  EXPECT_EQ(ParseStoreUrl("s3://bucket/a/b").value().path, "a/b/");
  for (const char* url :
       {"", "/a", "file://a", "file:///", "s3://", "s3:///a", "s3://b/../a", "s3://id:s3cret@b/a", "gs://b"}) {
    const absl::Status status = ParseStoreUrl(url).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << url;
    EXPECT_THAT(GetMessage(status), Not(HasSubstr("s3cret")));
  }
}

}  // namespace
}  // namespace hexad::backup
