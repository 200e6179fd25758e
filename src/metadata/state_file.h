// A file with a checksum, a format version and one message. It is replaced atomically.
#pragma once

#include <google/protobuf/message_lite.h>

#include <span>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "runtime/disk.h"

namespace hexad::metadata {

// NotFound if there is no file of that name. Suspends.
absl::StatusOr<std::string> ReadWholeFile(Disk& disk, std::string_view name,
                                          absl::FunctionRef<absl::Status(File&, std::span<const ReadRequest>)> read);

// DataLoss if `bytes` are damaged, and FailedPrecondition if they have a newer format version.
absl::Status ParseStateFile(std::string_view name, std::string_view bytes, google::protobuf::MessageLite& message,
                            uint32_t& format_version);

// Fails like the two functions above. Suspends.
absl::Status ReadStateFile(Disk& disk, std::string_view name, google::protobuf::MessageLite& message);

// Suspends until the new file is durable.
absl::Status WriteStateFile(Disk& disk, std::string_view name, const google::protobuf::MessageLite& message);

}  // namespace hexad::metadata
