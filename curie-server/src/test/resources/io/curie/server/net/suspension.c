// Once the file named by SUSPENSION_MARKER exists, CLOCK_MONOTONIC omits one second, as it does
// after the machine was suspended for that long.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && access(getenv("SUSPENSION_MARKER"), F_OK) == 0) {
    time->tv_sec -= 1;
  }
  return result;
}
