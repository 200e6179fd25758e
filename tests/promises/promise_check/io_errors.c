// Preloaded into a storage node, to fail its disk I/O with EIO while a flag file exists in $IO_ERROR_DIRECTORY:
// fail_next_read (which the failed read removes), fail_reads or fail_writes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>

static bool HasFlag(const char* name, bool removes_flag) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("IO_ERROR_DIRECTORY"), name);
  return (removes_flag ? unlink(path) : access(path, F_OK)) == 0;
}

static ssize_t FailWithIoError(void) {
  errno = EIO;
  return -1;
}

// Without io_uring, the node makes the calls below.
int io_uring_queue_init(unsigned entry_count, void* ring, unsigned flags) { return -ENOSYS; }

ssize_t preadv(int descriptor, const struct iovec* vectors, int count, off_t offset) {
  if (HasFlag("fail_reads", false) || HasFlag("fail_next_read", true)) return FailWithIoError();
  return ((typeof(&preadv))dlsym(RTLD_NEXT, "preadv"))(descriptor, vectors, count, offset);
}

ssize_t pwritev2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (HasFlag("fail_writes", false)) return FailWithIoError();
  return ((typeof(&pwritev2))dlsym(RTLD_NEXT, "pwritev2"))(descriptor, vectors, count, offset, flags);
}
