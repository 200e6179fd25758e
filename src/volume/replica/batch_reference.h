// Stands for a log batch in a frame from the writer to a replica that has prefetched it (LogPrefetcher).
#pragma once

#include <string>

#include "protocol/chunk.h"

namespace hexad::volume {

inline constexpr SegmentId kBatchReferenceSegment = UINT32_MAX - 2;

// Appends a chunk of kBatchReferenceSegment, of which only the end has a meaning.
inline void AppendBatchReference(Lsn batch_end, std::string& output) {
  ChunkBuilder builder;
  builder.AddRecord({.lsn = batch_end});
  builder.FinishChunk(kBatchReferenceSegment, Lsn::FromValue(batch_end.GetValue() - 1), batch_end,
                      /*should_compress=*/false, output);
}

}  // namespace hexad::volume
