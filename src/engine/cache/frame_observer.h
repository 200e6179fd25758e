#pragma once

#include "protocol/page.h"

namespace hexad::volume {
class Volume;
}

namespace hexad::engine {

enum class FrameEvent { kLoaded, kPartialFrameChanged, kUpgraded, kRetained };

// Set by the simulator, which compares `page` with the log, and null in production. Called under the frame's
// latch: with kRetained for each frame that any server keeps at an attachment, a cut or its promotion, and otherwise on
// the writer only.
inline void (*frame_observer)(const volume::Volume& volume, FrameEvent event, PageId page_id,
                              const Page& page) = nullptr;

inline void ObserveFrame(const volume::Volume& volume, FrameEvent event, PageId page_id, const Page& page) {
  if (frame_observer != nullptr) [[unlikely]] {
    frame_observer(volume, event, page_id, page);
  }
}

}  // namespace hexad::engine
