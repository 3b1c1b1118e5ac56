// A library for LD_PRELOAD that shifts the wall clock. The offset in seconds is the target of the
// symbolic link that WALL_CLOCK_OFFSET_LINK names, so a test can step it atomically.
// libfaketime is unsuitable: it also shifts monotonic timerfd deadlines, which stops Asio's timers.

#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* result) {
  if (syscall(SYS_clock_gettime, clock_id, result) != 0) return -1;
  const int is_wall_clock = clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE;
  const char* link_path = is_wall_clock ? getenv("WALL_CLOCK_OFFSET_LINK") : NULL;
  char offset_text[32] = {0};
  if (link_path != NULL && readlink(link_path, offset_text, sizeof(offset_text) - 1) > 0) {
    result->tv_sec += strtol(offset_text, NULL, 10);
  }
  return 0;
}

int gettimeofday(struct timeval* result, void* time_zone) {
  (void)time_zone;
  struct timespec current_time;
  if (clock_gettime(CLOCK_REALTIME, &current_time) != 0) return -1;
  *result = (struct timeval){current_time.tv_sec, current_time.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) {
  struct timespec current_time;
  if (clock_gettime(CLOCK_REALTIME, &current_time) != 0) return -1;
  if (result != NULL) *result = current_time.tv_sec;
  return current_time.tv_sec;
}
