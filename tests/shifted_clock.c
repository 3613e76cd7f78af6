// Preload this to move the wall clocks of many processes at one instant. The file that
// CLOCK_SHIFT_FILE names holds the seconds to add, as a 64-bit integer. Linux only.
// With CLOCK_SHIFT_SUSPENDS set, they are instead taken off the monotonic clock, as by a suspension.
// Compiled with STOPS defined, it adds them to every clock, so that a negative number is a stop.
// libfaketime 0.9.10 will not do: under it, Python's time.sleep fails with EINVAL.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *shift;
static int suspends;

__attribute__((constructor)) static void map_shift(void) {
  int file = open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY);
  shift = mmap(NULL, sizeof *shift, PROT_READ, MAP_SHARED, file, 0);
  if (shift == MAP_FAILED) abort();
  close(file);
  suspends = getenv("CLOCK_SHIFT_SUSPENDS") != NULL;
}

static int64_t shift_of(clockid_t clock) {
  if (!shift) return 0;
#ifdef STOPS
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) return *shift;
#endif
  if (suspends) return clock == CLOCK_MONOTONIC ? -*shift : 0;
  return clock == CLOCK_REALTIME ? *shift : 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = syscall(SYS_clock_gettime, clock, now);
  if (!failed) now->tv_sec += shift_of(clock);
  return failed;
}

#ifdef STOPS
// A node looks its clock up in the C library itself, past any library that is preloaded.
void *dlsym(void *library, const char *name) {
  if (strcmp(name, "clock_gettime") == 0) return clock_gettime;
  void *(*real)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return real(library, name);
}
#endif

int gettimeofday(struct timeval *now, void *zone) {
  int failed = syscall(SYS_gettimeofday, now, zone);
  if (!failed) now->tv_sec += shift_of(CLOCK_REALTIME);
  return failed;
}

// Some builds of Python give their timeouts as times of the wall clock, which the kernel judges.
int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
  struct timespec real = {until->tv_sec - shift_of(CLOCK_REALTIME), until->tv_nsec};
  return sem_clockwait(semaphore, CLOCK_REALTIME, &real);
}

// The JVM gives its timeouts as times too. The monotonic clock's are far smaller than any date.
int pthread_cond_timedwait(pthread_cond_t *on, pthread_mutex_t *lock, const struct timespec *until) {
  clockid_t clock = until->tv_sec < 1000000000 ? CLOCK_MONOTONIC : CLOCK_REALTIME;
  struct timespec real = {until->tv_sec - shift_of(clock), until->tv_nsec};
  return pthread_cond_clockwait(on, lock, clock, &real);
}

time_t time(time_t *copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy) *copy = now.tv_sec;
  return now.tv_sec;
}
