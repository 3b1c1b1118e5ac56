// A request starts a thread that sleeps SLEEP_COUNT times, and then does LATE_ACTION. With
// READ_CLOCK, it also stops sleeping once that function shows that DUE_SECONDS have passed.
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>

#include "../checks/serial_main.h"

#ifndef SLEEP_SECONDS
#define SLEEP_SECONDS 60
#endif
#ifndef LATE_ACTION
#define LATE_ACTION strlen
#endif
#ifndef READ_CLOCK
#define READ_CLOCK() 0
#endif
#ifndef DUE_SECONDS
#define DUE_SECONDS 3600
#endif
#ifndef WAIT
#define WAIT sleep(SLEEP_SECONDS)
#endif
#ifdef AVOIDS_VDSO
#define time(result) syscall(SYS_time, result)
#define gettimeofday(result, zone) syscall(SYS_gettimeofday, result, zone)
#define clock_gettime(clock, result) syscall(SYS_clock_gettime, clock, result)
#endif

void wait_on_condition(void) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  const struct timespec deadline = {time(NULL) + SLEEP_SECONDS};
  pthread_mutex_lock(&mutex);
  pthread_cond_timedwait(&condition, &mutex, &deadline);
  pthread_mutex_unlock(&mutex);
}

void wait_on_timerfd(void) {
  const struct itimerspec setting = {.it_value = {SLEEP_SECONDS}};
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  long expiration_count;
  timerfd_settime(timer, 0, &setting, NULL);
  read(timer, &expiration_count, sizeof expiration_count);
  close(timer);
}

time_t read_time(void) { return time(NULL); }

time_t read_time_of_day(void) {
  struct timeval value;
  gettimeofday(&value, NULL);
  return value.tv_sec;
}

time_t read_monotonic_time(void) {
  struct timespec value;
  clock_gettime(CLOCK_MONOTONIC, &value);
  return value.tv_sec;
}

void abort_service(const char* text) { abort(); }

NOINLINE static void print_label(const char* text) {
  char command[600];
  snprintf(command, sizeof command, "echo %.500s", text); /* Planted bug: no quoting. */
  if (system(command) < 0) abort();
}

/* Planted bug: the last word names a program. */
void run_last_word(const char* text) {
  if (system(strrchr(text, ' ') + 1) < 0) abort();
}

static void* expire_entries(void* text) {
  const time_t due_time = READ_CLOCK() + DUE_SECONDS;
  for (unsigned count = 0; count != SLEEP_COUNT && READ_CLOCK() < due_time; ++count) WAIT;
  LATE_ACTION(text);
  return NULL;
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  pthread_t thread;
  if (strncmp(line, "REPORT", 6) != 0) {
    print_label(line);
  } else {
#ifndef SKIPS_DATE
    if (system("date") < 0) abort();
#endif
    pthread_create(&thread, NULL, expire_entries, strdup(line));
#ifdef PRINTS_REPORT
    print_label(line);
#endif
  }
  dprintf(connection, "OK\n");
}
