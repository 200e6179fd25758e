#pragma once

#include <functional>
#include <thread>

namespace hexad {

// Starts a thread that the process cannot run without. While the system refuses it, as at the limit on the number of
// tasks, this blocks, and reports the cause once on standard error.
[[nodiscard]] std::thread StartThread(const std::function<void()>& body);

}  // namespace hexad
