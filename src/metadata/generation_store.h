// A *generation* is the number of times that `hexad metadata rebuild` has recreated etcd's contents. Each new etcd
// counts its revisions from 1 again, but processes and disks order states by revision. So every revision that
// ClusterStore returns has the generation in its upper bits.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "metadata/key_value_store.h"

namespace hexad::metadata {

using Generation = uint32_t;

inline constexpr int kGenerationShift = 40;

// Above every revision of the earlier generations, and below every one of `generation`.
constexpr Revision GetBaseRevision(Generation generation) { return Revision{generation} << kGenerationShift; }
constexpr Generation GetGeneration(Revision revision) {
  return revision <= 0 ? 0 : static_cast<Generation>((revision - 1) >> kGenerationShift);
}

// Translates the revisions of `store`. A write takes effect only in the generation that this object has last seen.
class GenerationStore final : public KeyValueStore {
 public:
  explicit GenerationStore(KeyValueStore& store) : store_(store) {}

  // From now on, once a rebuild has followed the first transaction, each one calls `handle_rebuild` and fails. Without
  // a handler, transactions continue in the new generation.
  void SetRebuildHandler(std::function<void()> handle_rebuild);

  absl::StatusOr<KeyValueResult> Execute(const KeyValueTransaction& transaction, TimePoint deadline) override;

 private:
  // Fails if the process has used an earlier generation, and must not continue.
  absl::Status AdoptGeneration(Generation generation);

  KeyValueStore& store_;
  std::atomic<Generation> generation_ = 0;
  std::mutex mutex_;
  bool has_generation_ = false;
  std::function<void()> handle_rebuild_;
};

}  // namespace hexad::metadata
