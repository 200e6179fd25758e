#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>

namespace hexad {

// The volume epoch. Every writer recovery raises it twice: once to fence, and once to open.
using Epoch = uint32_t;

// A log position: an epoch, and a counter that is consecutive within the epoch, so no position is ever reused.
// Counter 0 is the start of the epoch and names no record. The default value precedes every record.
class Lsn {
 public:
  static constexpr int kCounterBits = 46;
  static constexpr uint64_t kMaxCounter = (uint64_t{1} << kCounterBits) - 1;
  static constexpr Epoch kMaxEpoch = (Epoch{1} << (64 - kCounterBits)) - 1;

  constexpr Lsn() = default;
  constexpr Lsn(Epoch epoch, uint64_t counter) : value_(uint64_t{epoch} << kCounterBits | counter) {}

  static constexpr Lsn FromValue(uint64_t value) { return {0, value}; }
  static constexpr Lsn GetMax() { return FromValue(UINT64_MAX); }

  [[nodiscard]] constexpr uint64_t GetValue() const { return value_; }
  [[nodiscard]] constexpr Epoch GetEpoch() const { return static_cast<Epoch>(value_ >> kCounterBits); }
  [[nodiscard]] constexpr uint64_t GetCounter() const { return value_ & kMaxCounter; }

  constexpr Lsn operator+(uint64_t record_count) const { return FromValue(value_ + record_count); }
  constexpr auto operator<=>(const Lsn&) const = default;

 private:
  uint64_t value_ = 0;
};

}  // namespace hexad

// Formats as "epoch/counter".
template <>
struct fmt::formatter<hexad::Lsn> {
  static constexpr auto parse(format_parse_context& context) { return context.begin(); }
  static auto format(hexad::Lsn lsn, format_context& context) {
    return fmt::format_to(context.out(), "{}/{}", lsn.GetEpoch(), lsn.GetCounter());
  }
};
