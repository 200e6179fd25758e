// Lends memory to a session for one transaction.
//
// With thousands of sessions, a session's own memory has left the processor's cache by its next transaction. The memory
// that the loop's previous transaction used has not. See journal/decisions/batch_descents.md.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "engine/cache/per_loop.h"

namespace hexad::engine {

// For each loop, a stack of `Buffers`: structs of empty containers that have capacity.
template <typename Buffers>
using SpareBuffers = PerLoop<std::vector<std::unique_ptr<Buffers>>>;

// Exchanges the containers of an owner, which must be empty, with spare ones by `owner.SwapBuffers(Buffers&)`. For one
// fiber, which passes the loop that it is running on.
template <typename Buffers>
class BufferLoan {
 public:
  explicit BufferLoan(SpareBuffers<Buffers>& spares) : spares_(spares) {}

  [[nodiscard]] bool HasBorrowedBuffers() const { return owner_buffers_ != nullptr; }

  // Does nothing if the owner has borrowed buffers already.
  template <typename Owner>
  void BorrowBuffers(LoopIndex loop, Owner& owner) {
    if (HasBorrowedBuffers()) return;
    if (auto& spares = spares_[loop]; spares.empty()) {
      owner_buffers_ = std::make_unique<Buffers>();
    } else {
      owner_buffers_ = std::move(spares.back());
      spares.pop_back();
    }
    owner.SwapBuffers(*owner_buffers_);
  }

  // Does nothing unless the owner has borrowed buffers. It keeps them while the loop has kMaxSpareCount.
  template <typename Owner>
  void ReturnBuffers(LoopIndex loop, Owner& owner) {
    auto& spares = spares_[loop];
    if (owner_buffers_ == nullptr || spares.size() == kMaxSpareCount) return;
    owner.SwapBuffers(*owner_buffers_);
    spares.push_back(std::move(owner_buffers_));
  }

 private:
  // Bounds the memory that outlives the sessions. Each has at most about 100 KiB.
  static constexpr size_t kMaxSpareCount = 256;

  SpareBuffers<Buffers>& spares_;
  // During a loan, what the owner had before it.
  std::unique_ptr<Buffers> owner_buffers_;
};

}  // namespace hexad::engine
