// How long a woken thread waits beside two busy threads, such as a shard's signature threads.
//
//   cc -O2 -pthread -o wakeup_latency wakeup_latency.c
//   taskset -c 0-1 ./wakeup_latency POLICY NICE SLICE_US YIELD_US CRITICAL_NICE
//
// The first four are those of the busy threads. POLICY is 0 (SCHED_OTHER), 3 (SCHED_BATCH) or 5 (SCHED_IDLE),
// and they yield after each YIELD_US of work.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SAMPLE_COUNT 1000

struct thread {
  const char *name;
  int policy, nice, slice_us, work_us, pause_us;
  int64_t delays_us[SAMPLE_COUNT];
};

static int64_t read_clock_us(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void set_priority(const struct thread *thread) {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes = {sizeof attributes, thread->policy, 0, thread->nice, 0, thread->slice_us * 1000, 0, 0};
  if (syscall(SYS_sched_setattr, 0, &attributes, 0)) abort();
  prctl(PR_SET_TIMERSLACK, 1);
}

static void spin_for(int work_us) {
  int64_t end_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) + work_us;
  // That clock updates the scheduler's accounts, which real work does not.
  for (int64_t rest_us = work_us; rest_us > 0; rest_us = end_us - read_clock_us(CLOCK_THREAD_CPUTIME_ID))
    for (int64_t end = read_clock_us(CLOCK_MONOTONIC) + rest_us; read_clock_us(CLOCK_MONOTONIC) < end;) {}
}

static void *run_busy_thread(void *argument) {
  struct thread *thread = argument;
  set_priority(thread);
  for (;; sched_yield()) spin_for(thread->work_us);
}

// Records how much later than its pause and its work each round ends.
static void *run_short_jobs(void *argument) {
  struct thread *thread = argument;
  set_priority(thread);
  for (int index = 0; index < SAMPLE_COUNT; index++) {
    int64_t pause_us = 1 + rand() % (2 * thread->pause_us), start_us = read_clock_us(CLOCK_MONOTONIC);
    usleep(pause_us);
    spin_for(thread->work_us);
    thread->delays_us[index] = read_clock_us(CLOCK_MONOTONIC) - start_us - pause_us - thread->work_us;
  }
  return NULL;
}

static int compare_delays(const void *left, const void *right) {
  return *(const int64_t *)left - *(const int64_t *)right;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6) return 2;
  static struct thread busy, threads[] = {
      {"default", 0, 0, 0, 100, 2500}, {"io", 0, 0, 1000, 100, 2500}, {"critical", 0, 10, 1000, 800, 2000}};
  busy = (struct thread){"busy", atoi(arguments[1]), atoi(arguments[2]), atoi(arguments[3]), atoi(arguments[4])};
  threads[2].nice = atoi(arguments[5]);
  pthread_t ids[5];
  for (int index = 0; index < 2; index++) pthread_create(&ids[3 + index], NULL, run_busy_thread, &busy);
  for (int index = 0; index < 3; index++) pthread_create(&ids[index], NULL, run_short_jobs, &threads[index]);
  for (int index = 0; index < 3; index++) {
    pthread_join(ids[index], NULL);
    int64_t *delays_us = threads[index].delays_us;
    qsort(delays_us, SAMPLE_COUNT, sizeof *delays_us, compare_delays);
    printf("%s %ld / %ld / %ld; ", threads[index].name, delays_us[SAMPLE_COUNT / 2],
           delays_us[SAMPLE_COUNT * 9 / 10], delays_us[SAMPLE_COUNT * 99 / 100]);
  }
  puts("p50 / p90 / p99 in us");
}
