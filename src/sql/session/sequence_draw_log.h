// The sequence values that deferred statements have drawn, so that their repetition gets the same ones.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/transaction.h"

namespace hexad::sql {

// Its session's fiber owns it.
class SequenceDrawLog {
 public:
  void StartRecording() {
    Clear();
    is_recording_ = true;
  }
  // Ends the recording. The next draws take the recorded values, in their order.
  void Rewind() {
    next_index_ = 0;
    is_recording_ = false;
  }
  void Clear() {
    draws_.clear();
    Rewind();
  }

  // Returns the next recorded value if it is of the counter `tree`, and otherwise the result of `advance_counter()`.
  std::optional<int64_t> DrawValue(engine::TreeId tree, const auto& advance_counter) {
    if (!is_recording_ && next_index_ < draws_.size()) [[unlikely]] {
      if (draws_[next_index_].tree == tree) return draws_[next_index_++].value;
      Clear();
    }
    const std::optional<int64_t> value = advance_counter();
    if (is_recording_ && value) draws_.push_back({tree, *value});
    return value;
  }

 private:
  struct Draw {
    engine::TreeId tree;
    int64_t value;
  };

  std::vector<Draw> draws_;
  size_t next_index_ = 0;
  bool is_recording_ = false;
};

}  // namespace hexad::sql
