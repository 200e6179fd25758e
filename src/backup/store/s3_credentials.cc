#include "backup/store/s3_credentials.h"

#include <algorithm>
#include <cstdlib>
#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"

namespace hexad::backup {
namespace {

std::string StripWhitespace(const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); }

S3Credentials ParseProfile(const std::string& text, const std::string& profile) {
  std::map<std::string, std::string> values;
  bool is_selected = false;
  for (const absl::string_view raw_line : absl::StrSplit(text, '\n')) {
    const std::string line(absl::StripAsciiWhitespace(raw_line));
    const size_t separator = line.find('=');
    if (line.starts_with('[')) {
      is_selected = line == fmt::format("[{}]", profile);
    } else if (is_selected && separator != std::string::npos) {
      values[absl::AsciiStrToLower(StripWhitespace(line.substr(0, separator)))] =
          StripWhitespace(line.substr(separator + 1));
    }
  }
  return {values["aws_access_key_id"], values["aws_secret_access_key"], values["aws_session_token"]};
}

absl::StatusOr<S3Credentials> CheckCredentials(S3Credentials credentials, const std::string& source) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return MakeError(absl::StatusCode::kUnauthenticated, "{} lacks the S3 access key id or secret access key", source);
  }
  // These two become HTTP headers.
  if (std::ranges::any_of(credentials.access_key_id + credentials.session_token, absl::ascii_iscntrl)) {
    return MakeError(absl::StatusCode::kUnauthenticated, "the S3 credentials in {} have a control character", source);
  }
  return credentials;
}

}  // namespace

std::string GetFirstVariable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

absl::StatusOr<S3Credentials> LoadS3Credentials(const std::string& file) {
  if (const std::string access_key_id = GetFirstVariable({"AWS_ACCESS_KEY_ID"});
      file.empty() && !access_key_id.empty()) {
    return CheckCredentials(
        {access_key_id, GetFirstVariable({"AWS_SECRET_ACCESS_KEY"}), GetFirstVariable({"AWS_SESSION_TOKEN"})},
        "the environment");
  }
  std::string path = file.empty() ? GetFirstVariable({"AWS_SHARED_CREDENTIALS_FILE"}) : file;
  if (path.empty()) path = GetFirstVariable({"HOME"}) + "/.aws/credentials";
  const absl::StatusOr<std::string> text = ReadWholeFile(path);
  if (!text.ok()) {
    return MakeError(absl::StatusCode::kUnauthenticated,
                     "there are no S3 credentials ({}). Set credentials_file, or AWS_ACCESS_KEY_ID and "
                     "AWS_SECRET_ACCESS_KEY",
                     GetMessage(text.status()));
  }
  std::string profile = GetFirstVariable({"AWS_PROFILE"});
  if (profile.empty()) profile = "default";
  return CheckCredentials(ParseProfile(*text, profile), fmt::format("the profile [{}] of {}", profile, path));
}

}  // namespace hexad::backup
