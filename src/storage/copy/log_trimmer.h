#pragma once

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Keeps the base of the node's copy of the log segment at the VDL that the node has heard, also across a hole. So that
// copy's SCL means: every record up to here is on this copy, or at or below VDL. It belongs to the main loop.
//
// The base follows only a VDL that is durable in the WAL. Otherwise a restart could lower an SCL that has been counted.
class LogTrimmer {
 public:
  explicit LogTrimmer(CopyStore& store) : store_(store) {}

  // Trims to the replayed VDL, and then follows VDL. Call it before the first reply. Suspends.
  void Start();
  // Raises the base to the current VDL. Suspends if it must.
  void TrimLog();

 private:
  // The usable copy of the log segment, if its base is below VDL.
  [[nodiscard]] CopyPointer FindUntrimmedCopy() const;

  CopyStore& store_;
};

}  // namespace hexad::storage
