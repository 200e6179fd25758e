// The manifest file: a checksum, a format version and a pb::Manifest. It is replaced atomically, and page files
// take effect only through it, so pages and their base LSN change together.
#pragma once

#include <string_view>

#include "runtime/environment.h"
#include "storage/manifest.pb.h"

namespace hexad::storage {

inline constexpr std::string_view kManifestFileName = "manifest";

// Suspends. Returns NotFound if there is none, DataLoss if it is damaged, and FailedPrecondition if it has a newer
// format version.
absl::StatusOr<pb::Manifest> ReadManifest(Disk& disk);

// Reads the disk itself, and not the kernel's cache. Fails like ReadManifest, and with DataLoss unless the manifest
// serializes to `expected_contents`. Suspends.
absl::Status CheckManifest(Disk& disk, std::string_view expected_contents);

// Suspends. The manifest's version covers the whole data directory, so call this before writing to any of its files.
absl::Status RaiseFormatVersion(Disk& disk);

// Suspends until the new manifest is durable.
absl::Status WriteManifest(Disk& disk, const pb::Manifest& manifest);

}  // namespace hexad::storage
