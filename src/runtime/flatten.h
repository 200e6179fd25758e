#pragma once

// Inlines every call of a function that the source file defines. With link-time optimization GCC would follow the calls
// through all files, and take minutes for the result, so cmake/profile_guided.cmake leaves that to the profile.
#ifdef HEXAD_PROFILE_GUIDED
#define HEXAD_FLATTEN
#else
#define HEXAD_FLATTEN [[gnu::flatten]]
#endif
