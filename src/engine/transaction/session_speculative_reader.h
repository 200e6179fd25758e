#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/speculative_reader.h"
#include "engine/transaction/components.h"
#include "engine/transaction/key_prefetcher.h"
#include "engine/transaction/write_set.h"

namespace hexad::engine {

// The implementation of SpeculativeReader. Its session's fiber owns it.
//
// A descent holds one latch at a time and validates nothing, so a concurrent split can mislead it. That costs a read.
class SessionSpeculativeReader final : public SpeculativeReader {
 public:
  struct Session {
    Components& engine;
    const CallContext& context;
    SnapshotReader& reader;
    KeyPrefetcher& prefetcher;
    WriteSet& write_set;
    // The statement reads at the first of these that is held.
    const Snapshot& transaction_snapshot;
    const Snapshot& statement_snapshot;
  };

  explicit SessionSpeculativeReader(const Session& session) : session_(session), pool_(session.engine.pool) {}
  ~SessionSpeculativeReader() override { ReleaseLookahead(lookahead_share_.frame_count); }

  bool ExpectsCacheMisses() override { return session_.engine.miss_history.HasRecentMiss(GetLoop()); }
  [[nodiscard]] size_t GetMaxKeyCount() const override;
  using SpeculativeReader::LoadPages;
  void LoadPages(absl::FunctionRef<void()> make_requests, Wait wait, absl::FunctionRef<void()> before_wait) override;
  void StartLookahead(absl::FunctionRef<void()> make_requests) override;
  void ReleaseLookahead(size_t load_count) override;
  void DiscardAnnouncedKeys() override { session_.prefetcher.DiscardUnresolvedKeys(); }

  [[nodiscard]] bool IsLookahead() const override { return is_lookahead_; }
  [[nodiscard]] bool HasCapacity() const override { return !is_lookahead_ || misses_.size() < lookahead_capacity_; }
  Outcome TakeOutcome() override { return std::exchange(outcome_, {}); }
  void RequestKey(TreeId tree, std::string_view key, Use use) override { FindKey(tree, {key, use}, nullptr); }
  void RequestLeaf(TreeId tree, std::string_view key, Use use) override;
  bool PeekValue(TreeId tree, std::string_view key, Use use, std::string& value) override {
    return FindKey(tree, {key, use}, &value);
  }
  void PeekRange(TreeId tree, const RangeRequest& request, Entries& entries) override;

 private:
  // What a descent needs of one page.
  struct Request {
    std::string_view key;
    Use use = Use::kRead;
    bool needs_only_cell = true;
    // Nothing depends on the page's contents.
    bool is_final = false;
    Lsn snapshot = kCurrentVersion;
  };
  struct Miss {
    PageId page_id;
    // Absent for the whole page.
    std::optional<CellQuery> query;
    bool is_for_write = false;
  };

  [[nodiscard]] LoopIndex GetLoop() const { return session_.context.loop; }
  // kCurrentVersion unless the requests are for a statement that has a snapshot.
  [[nodiscard]] Lsn GetSnapshot() const;
  std::optional<PageId> FindRoot(TreeId tree);

  // Returns true if `value` is not null and has been set.
  bool FindKey(TreeId tree, Request request, std::string* value);
  // Both return nothing if a page is missing, which they request, or if it cannot be latched at once.
  std::optional<PageView> Descend(PageId root, const Request& request, size_t level);
  std::optional<PageView> PeekPage(PageId page_id, const Request& request);
  std::optional<PageView> PeekOldVersion(PageId page_id, const Request& request);
  void AddMiss(PageId page_id, const Request& request, bool is_loading);
  void MarkUnresolved() { outcome_.is_resolved = is_resolved_ = false; }

  void RunRequests(absl::FunctionRef<void()> make_requests);
  // Suspends. Returns true if it has found a root that a request lacked.
  bool LookUpRoots();
  void StartLoads();
  // Suspends. Returns false if one of the versions is unavailable.
  bool WaitForOldVersions();

  const Session session_;
  BufferPool& pool_;

  // Of the current run of the requests.
  std::vector<Miss> misses_;
  Arena miss_keys_;
  std::vector<TreeId> rootless_trees_;
  bool is_resolved_ = true;
  Outcome outcome_;
  // The pages that are being read at the snapshot.
  std::vector<PageId> old_version_page_ids_;

  bool is_lookahead_ = false;
  size_t lookahead_capacity_ = 0;
  LookaheadBudget::Share lookahead_share_;
};

}  // namespace hexad::engine
