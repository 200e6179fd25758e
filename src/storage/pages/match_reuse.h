// LZ4 compression of data that differs little from data that is already compressed. Searching for matches is most of
// the cost of compression, and checking the known ones is several times faster. See
// journal/decisions/materialization.md.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace hexad::storage {

// Writes `data` as an LZ4 block that has those matches of `old_block`, or the parts of them, that also hold in `data`.
// Returns the block's size, or 0 if it does not fit in `output`. The result decodes to `data` whatever `old_block` is.
size_t CompressWithOldMatches(std::string_view data, std::string_view old_block, std::span<char> output);

}  // namespace hexad::storage
