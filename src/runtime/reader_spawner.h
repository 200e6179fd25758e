#pragma once

#include "runtime/event_loop.h"

namespace hexad {

// A Stream that needs no fiber while it is idle. Each reader gets a stack that is still in the processor's cache.
class ReaderSpawner {
 public:
  virtual ~ReaderSpawner() = default;

  // Spawns `reader` on the current loop once input has arrived or the stream has failed, or earlier. Until then it
  // counts as a pending Read.
  virtual void SpawnReader(Task reader) = 0;
};

}  // namespace hexad
