#include "protocol/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "runtime/check.h"

namespace hexad {

uint32_t ComputeChecksum(std::string_view bytes, uint32_t previous) {
  HEXAD_CHECK(bytes.size() <= INT_MAX);
  // ISA-L only reads the buffer, and leaves the initial and final inversion to its caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace hexad
