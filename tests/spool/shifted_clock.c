// Preload this to move the wall clocks of many processes at one instant. The file that
// CLOCK_SHIFT_FILE names holds the seconds to add, as a 64-bit integer. Linux only.
// libfaketime 0.9.10 will not do: under it, Python's time.sleep fails with EINVAL.
#define _GNU_SOURCE
#include <fcntl.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *shift;

__attribute__((constructor)) static void map_shift(void) {
  int file = open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY);
  shift = mmap(NULL, sizeof *shift, PROT_READ, MAP_SHARED, file, 0);
  if (shift == MAP_FAILED) abort();
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = syscall(SYS_clock_gettime, clock, now);
  if (!failed && shift && clock == CLOCK_REALTIME) now->tv_sec += *shift;
  return failed;
}

int gettimeofday(struct timeval *now, void *zone) {
  int failed = syscall(SYS_gettimeofday, now, zone);
  if (!failed && shift) now->tv_sec += *shift;
  return failed;
}

// Some builds of Python give their timeouts as times of the wall clock, which the kernel judges.
int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
  struct timespec real = {until->tv_sec - *shift, until->tv_nsec};
  return sem_clockwait(semaphore, CLOCK_REALTIME, &real);
}

time_t time(time_t *copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy) *copy = now.tv_sec;
  return now.tv_sec;
}
