// Loads the pages that statements are about to need, in as few rounds of reads as their data dependencies allow.
//
// The caller simulates its statements in a callback. A request never suspends: it follows the cached pages, and notes
// the first one that is missing. All noted pages are then loaded at once, and the callback runs again, until no request
// is unresolved. So a row's index entries are requested in the round after the row, for all rows together.
//
// Everything here is a hint. Values may be stale, undurable, or even of another tree, and the session observes nothing
// by them, so the caller must derive only further requests from them. See journal/decisions/read_rounds.md.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "engine/transaction.h"

namespace hexad::engine {

// Its session's fiber owns it, and uses it within a statement, except where stated.
class SpeculativeReader {
 public:
  enum class Use {
    // By Get or Scan.
    kRead,
    // By a method that locks, possibly after a read.
    kLock,
    // By Put or Erase, so only the commit needs the page.
    kWrite,
  };
  enum class Wait {
    kForAllPages,
    // The loads for kWrite only start, and overlap with whatever precedes the commit.
    kExceptForWrites,
  };
  struct RangeRequest {
    KeyRange range;
    bool is_reverse = false;
    size_t max_entry_count = 0;
    // The statement may stop after `max_entry_count` entries, so a leaf is loaded only once the earlier ones fall
    // short.
    bool is_limited = false;
  };
  struct Outcome {
    size_t load_count = 0;
    // Otherwise the requests should be repeated after a round of reads.
    bool is_resolved = true;
  };
  using Entries = std::vector<std::pair<std::string, std::string>>;

  virtual ~SpeculativeReader() = default;

  // False while the working set fits in the cache, so that speculation would only cost time. Cheap.
  virtual bool ExpectsCacheMisses() = 0;
  // About how many keys the requests of one call should have at most.
  [[nodiscard]] virtual size_t GetMaxKeyCount() const = 0;

  // Runs `make_requests` and loads its pages, with those of the keys that Transaction::Prefetch has announced. Calls
  // `before_wait` before each round. Suspends, and throws as a read does.
  virtual void LoadPages(absl::FunctionRef<void()> make_requests, Wait wait, absl::FunctionRef<void()> before_wait) = 0;
  void LoadPages(absl::FunctionRef<void()> make_requests, Wait wait) {
    LoadPages(make_requests, wait, [] {});
  }

  // Runs `make_requests` for later transactions, and only starts the loads. They count against a limit for all sessions
  // until ReleaseLookahead, which may be called at any time.
  virtual void StartLookahead(absl::FunctionRef<void()> make_requests) = 0;
  virtual void ReleaseLookahead(size_t load_count) = 0;
  // Forgets the keys that Transaction::Prefetch has announced and no call has looked up. May be called at any time.
  virtual void DiscardAnnouncedKeys() = 0;

  // The methods below are for `make_requests`.

  [[nodiscard]] virtual bool IsLookahead() const = 0;
  // False once a lookahead has started as many loads as it may.
  [[nodiscard]] virtual bool HasCapacity() const = 0;
  // Describes the requests since the last call.
  virtual Outcome TakeOutcome() = 0;

  virtual void RequestKey(TreeId tree, std::string_view key, Use use) = 0;
  // The same for the whole leaf, if the key is only known to be near `key`.
  virtual void RequestLeaf(TreeId tree, std::string_view key, Use use) = 0;
  // RequestKey, which returns true if it can tell the key's value now.
  virtual bool PeekValue(TreeId tree, std::string_view key, Use use, std::string& value) = 0;
  // Requests the range's first leaves, and sets `entries` to those that it can tell now. A large value is empty.
  virtual void PeekRange(TreeId tree, const RangeRequest& request, Entries& entries) = 0;
};

}  // namespace hexad::engine
