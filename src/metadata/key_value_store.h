#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/clock.h"

namespace hexad::metadata {

// etcd's revision: one counter for the whole store, raised by every transaction that writes.
using Revision = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision modified_revision = 0;
};

// If every comparison holds, applies the writes. Then, either way, performs the reads. All of it is atomic.
struct KeyValueTransaction {
  struct Comparison {
    std::string key;
    // 0 for an absent key.
    Revision modified_revision = 0;
  };
  // No key is written twice.
  struct Write {
    std::string key;
    std::string value;
    bool is_deletion = false;
  };
  struct Read {
    std::string key;
    bool is_prefix = false;
    Revision min_modified_revision = 0;
  };

  std::vector<Comparison> comparisons;
  std::vector<Write> writes;
  std::vector<Read> reads;
  // A hint that the reads may visit thousands of keys, so that a slow reply does not indicate a failed member.
  bool is_large_scan = false;
};

struct KeyValueResult {
  bool comparisons_held = false;
  Revision revision = 0;
  // One list for each read, in key order.
  std::vector<std::vector<KeyValue>> reads;
};

// The part of etcd that Hexad uses: transactions, and neither leases nor watches. Thread-safe.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;
  // Suspends. After an error the transaction may have been applied, or may still be applied later.
  virtual absl::StatusOr<KeyValueResult> Execute(const KeyValueTransaction& transaction, TimePoint deadline) = 0;
};

}  // namespace hexad::metadata
