#pragma once

#include <cstdint>

#include "runtime/network.h"

namespace hexad {

// Orders a Stream's input against events on other threads. Offsets count the bytes of the transport, which with TLS are
// ciphertext.
class InputOffsets {
 public:
  virtual ~InputOffsets() = default;

  // The end of the input that has arrived, whether or not it has been read. Thread-safe. May be a system call.
  [[nodiscard]] virtual uint64_t GetArrivedOffset() const = 0;
  // The start of the data of the last Read, if that succeeded. For data that an earlier Read had already taken from the
  // transport, it is an upper bound.
  [[nodiscard]] virtual uint64_t GetLastReadOffset() const = 0;
};

// Lets another thread separate a Stream's input that has arrived from later input. Offsets are as in InputOffsets.
class ReadBoundaries {
 public:
  virtual ~ReadBoundaries() = default;

  // Returns the end of the input that has arrived, which no receive from the transport will cross. Thread-safe.
  virtual uint64_t AddReadBoundary() = 0;
  // The end of the input that Read has taken from the transport. All data that it has returned precedes this offset.
  [[nodiscard]] virtual uint64_t GetReceivedOffset() const = 0;
};

// Returns null if `stream` has no offsets.
inline const InputOffsets* FindInputOffsets(const Stream& stream) { return dynamic_cast<const InputOffsets*>(&stream); }

}  // namespace hexad
