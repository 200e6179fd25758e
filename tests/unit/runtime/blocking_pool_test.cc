#include "runtime/system/blocking_pool.h"

#include <pthread.h>

#include <future>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

// Returns the previous size.
size_t SetDefaultThreadStackBytes(size_t stack_bytes) {
  pthread_attr_t attributes;
  size_t previous_bytes = 0;
  HEXAD_CHECK(pthread_getattr_default_np(&attributes) == 0);
  pthread_attr_getstacksize(&attributes, &previous_bytes);
  HEXAD_CHECK(pthread_attr_setstacksize(&attributes, stack_bytes) == 0 && pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
  return previous_bytes;
}

// Thread creation fails in the same way while another thread is in execve, and at the limit on tasks.
TEST(BlockingPool, RunsATaskOnceAThreadCanBeCreated) {
  static BlockingPool& pool = *new BlockingPool("test", 2);
  std::promise<void> has_run;
  GetValue(CreateSystemEnvironment({}))->RunFiber([&] {
    const size_t stack_bytes = SetDefaultThreadStackBytes(size_t{1} << 60);
    EXPECT_NO_THROW(pool.SubmitTask([&] { has_run.set_value(); }));
    Sleep(50ms);
    SetDefaultThreadStackBytes(stack_bytes);
  });
  EXPECT_EQ(has_run.get_future().wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace hexad
