// Hints for fibers that are too many for the processor's cache, such as those of thousands of sessions. No address that
// is given here is ever dereferenced.
#pragma once

#include <array>
#include <string_view>

namespace hexad {

template <typename Object>
std::string_view GetObjectBytes(const Object& object) {
  return {reinterpret_cast<const char*>(&object), sizeof(Object)};
}

// Memory that a fiber uses in most of its turns. A range may be empty.
using WorkingSet = std::array<std::string_view, 3>;

// From now on, all of these ranges start loading together whenever the calling fiber resumes.
void SetWorkingSet(const WorkingSet& working_set);

// The cache line of the calling fiber that a notifier reads to wake it.
const void* GetFiberAddress();

}  // namespace hexad
