// The one version of the manifest, the keys in etcd, the B+tree marker, the catalog and the RPC greeting.
//
// A version only adds fields, whose absence means an older version, so an upgrade rewrites no data. A store's version
// is raised durably before anything new is written to it, because an older release would take that for damage.
#pragma once

#include <cstdint>

namespace hexad {

inline constexpr uint32_t kFormatVersion = 4;

// True for every released version up to this build's. Peers must have exactly kFormatVersion.
constexpr bool IsReadableFormatVersion(uint64_t version) { return version >= 1 && version <= kFormatVersion; }

}  // namespace hexad
