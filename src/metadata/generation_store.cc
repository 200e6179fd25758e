#include "metadata/generation_store.h"

#include "metadata/keys.h"

namespace hexad::metadata {
namespace {

// No key has it.
constexpr Revision kUnusedRevision = GetBaseRevision(1);

KeyValueTransaction TranslateTransaction(KeyValueTransaction transaction, Generation generation) {
  const Revision base_revision = GetBaseRevision(generation);
  for (KeyValueTransaction::Comparison& comparison : transaction.comparisons) {
    Revision& revision = comparison.modified_revision;
    if (revision != 0) revision = GetGeneration(revision) == generation ? revision - base_revision : kUnusedRevision;
  }
  if (!transaction.writes.empty()) transaction.comparisons.push_back({GetGenerationKey(generation + 1), 0});
  for (KeyValueTransaction::Read& read : transaction.reads) {
    read.min_modified_revision = std::max<Revision>(read.min_modified_revision - base_revision, 0);
  }
  transaction.reads.push_back({kGenerationPrefix, true});
  return transaction;
}

}  // namespace

void GenerationStore::SetRebuildHandler(std::function<void()> handle_rebuild) {
  const std::scoped_lock lock(mutex_);
  handle_rebuild_ = std::move(handle_rebuild);
}

absl::Status GenerationStore::AdoptGeneration(Generation generation) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_generation_, true) || !handle_rebuild_) {
    generation_ = generation;
  } else if (generation > generation_) {
    const std::function<void()> handle_rebuild = handle_rebuild_;
    lock.unlock();
    handle_rebuild();
    return absl::FailedPreconditionError("etcd has been rebuilt since this process started; restart it");
  }
  return absl::OkStatus();
}

absl::StatusOr<KeyValueResult> GenerationStore::Execute(const KeyValueTransaction& transaction, TimePoint deadline) {
  while (true) {
    const Generation assumed_generation = generation_;
    HEXAD_ASSIGN_OR_RETURN(KeyValueResult result,
                           store_.Execute(TranslateTransaction(transaction, assumed_generation), deadline));
    const auto generation = static_cast<Generation>(result.reads.back().size());
    result.reads.pop_back();
    HEXAD_RETURN_IF_ERROR(AdoptGeneration(generation));
    // Nothing was written.
    if (generation > assumed_generation) continue;
    result.revision += GetBaseRevision(generation);
    for (std::vector<KeyValue>& entries : result.reads) {
      for (KeyValue& entry : entries) entry.modified_revision += GetBaseRevision(generation);
    }
    return result;
  }
}

}  // namespace hexad::metadata
