#include "runtime/host/memory_holder.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>

namespace hexad {
namespace {

// The sanitizers' runtimes take a process that shares the address space for a thread.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

constexpr size_t kStackBytes = size_t{64} << 10;

alignas(16) std::array<char, kStackBytes> holder_stack;
// Only the parent keeps the write end.
std::array<int, 2> pipe_descriptors;

// It shares the thread-local variables of the thread that started it, so it makes only plain system calls.
int HoldMemory(void* /*argument*/) {
  if (syscall(SYS_dup3, pipe_descriptors[0], STDIN_FILENO, 0) < 0 ||
      syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) < 0) {
    return 1;
  }
  // A signal to the parent's process group must not end both at once.
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_chdir, "/");
  syscall(SYS_prctl, PR_SET_NAME, "hexad-memory");
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

}  // namespace

void StartMemoryHolder() {
  // A process that has restarted itself is still the parent of its earlier holders.
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
  if (kIsSanitized || pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) return;
  // The child must run none of this process's signal handlers.
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  const pid_t pid = clone(HoldMemory, holder_stack.data() + holder_stack.size(), CLONE_VM | SIGCHLD, nullptr);
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  close(pipe_descriptors[0]);
  if (pid < 0) close(pipe_descriptors[1]);
}

}  // namespace hexad
