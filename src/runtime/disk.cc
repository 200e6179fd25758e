#include "runtime/disk.h"

#include "runtime/fiber.h"

namespace hexad {

void File::StartRead(const ReadRequest& request, ReadCallback callback) {
  Spawn([this, request, callback = std::move(callback)]() mutable { callback(Read({&request, 1})); });
}

}  // namespace hexad
