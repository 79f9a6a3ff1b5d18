// Usage: write_fault_race FILE FILE_ON_OTHER_HOST SECONDS pread|msync|close|unlock free|preempted
//
// The main thread stores to a page of a shared mapping while another thread's write fault on that page may be running.
// It then makes the named call, and checks its store. Prints the numbers of checks and of failed checks.
//
// free:      Sibling threads keep storing to the first page, and have it written back.
// preempted: One thread faults on each page in turn. A real-time thread on its CPU often preempts it, and keeps the CPU
//            if that page is locked and clean. This needs root, two CPUs and a kernel with preempt=full.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kPageSize = 4096, kPageCount = 256, kFileSize = kPageSize * kPageCount, kSiblingCount = 6 };
static const double kPreemptionSeconds = 1;

static const char* local_path;
static const char* remote_path;
static const char* call_name;
static int descriptor;
static volatile char* mapping;

static cpu_set_t fault_cpu;
static int page_flags_descriptor;
static uint64_t page_map_entries[kPageCount];
static atomic_long fault_index;
static atomic_bool is_fault_preempted;
static sem_t fault_start, timer_start, timer_end, round_end;

static void check_call(bool has_succeeded, const char* name) {
  if (has_succeeded) return;
  perror(name);
  _exit(1);
}

static bool is_call(const char* name) { return strcmp(call_name, name) == 0; }

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void start_thread(void* (*function)(void*), intptr_t argument) {
  pthread_t thread;
  check_call(pthread_create(&thread, NULL, function, (void*)argument) == 0, "pthread_create");
}

static uint64_t read_value(int source, long offset) {
  uint64_t value = 0;
  check_call(pread(source, &value, sizeof value, offset) == sizeof value, "pread");
  return value;
}

// Returns the descriptor whose close or unlock will commit, or -1.
static int begin_edit(void) {
  if (!is_call("close") && !is_call("unlock")) return -1;
  const int editor = open(local_path, O_RDWR);
  check_call(editor >= 0 && (is_call("close") || flock(editor, LOCK_EX) == 0), "open and flock");
  check_call(pwrite(editor, "w", 1, kFileSize - 1) == 1, "pwrite");
  return editor;
}

static bool store_and_check(long offset, uint64_t value, int editor) {
  *(volatile uint64_t*)(mapping + offset) = value;
  if (is_call("pread")) return read_value(descriptor, offset) == value;
  if (is_call("msync")) check_call(msync((char*)mapping + offset, kPageSize, MS_SYNC) == 0, "msync");
  if (is_call("close")) check_call(close(editor) == 0, "close");
  if (is_call("unlock")) check_call(flock(editor, LOCK_UN) == 0, "flock");
  const int remote = open(remote_path, O_RDONLY);
  const uint64_t committed_value = read_value(remote, offset);
  close(remote);
  if (is_call("unlock")) close(editor);
  return committed_value == value;
}

static void* store_to_first_page(void* argument) {
  const long offset = 8 * (intptr_t)argument;
  while (true) {
    ++mapping[offset];
    if ((intptr_t)argument % 2 == 0) {
      usleep(20);
    } else {
      read_value(descriptor, offset);
    }
  }
  return NULL;
}

static bool is_locked_and_clean(long index) {
  enum { kLocked = 1 << 0, kDirty = 1 << 4 };
  const uint64_t frame_number = page_map_entries[index] & ((1ULL << 55) - 1);
  return (read_value(page_flags_descriptor, (long)frame_number * 8) & (kLocked | kDirty)) == kLocked;
}

static void* fault_on_pages(void* argument) {
  sched_setaffinity(0, sizeof fault_cpu, &fault_cpu);
  for (; sem_wait(&fault_start) == 0; sem_post(&round_end)) {
    fault_index = 0;
    sem_post(&timer_start);
    for (long index = 0; index < kPageCount && !is_fault_preempted; ++index) {
      fault_index = index;
      mapping[index * kPageSize + 8] = 1;
    }
  }
  return argument;
}

static void* preempt_faults(void* argument) {
  sched_setaffinity(0, sizeof fault_cpu, &fault_cpu);
  check_call(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}) == 0, "sched_setscheduler");
  for (; sem_wait(&timer_start) == 0; sem_post(&round_end)) {
    while (!is_fault_preempted && fault_index < kPageCount - 1) {
      usleep(100 + rand() % 400);
      is_fault_preempted = is_locked_and_clean(fault_index);
    }
    sem_post(&timer_end);
    const double deadline = get_seconds() + kPreemptionSeconds;
    while (is_fault_preempted && get_seconds() < deadline) {
    }
  }
  return argument;
}

static void start_fault_threads(void) {
  page_flags_descriptor = open("/proc/kpageflags", O_RDONLY);
  cpu_set_t other_cpus;
  sched_getaffinity(0, sizeof other_cpus, &other_cpus);
  const int cpu = sched_getcpu();
  CPU_SET(cpu, &fault_cpu);
  CPU_CLR(cpu, &other_cpus);
  check_call(sched_setaffinity(0, sizeof other_cpus, &other_cpus) == 0, "sched_setaffinity");
  sem_t* const semaphores[] = {&fault_start, &timer_start, &timer_end, &round_end};
  for (size_t index = 0; index < 4; ++index) sem_init(semaphores[index], 0, 0);
  start_thread(fault_on_pages, 0);
  start_thread(preempt_faults, 0);
}

// Returns the offset of a page whose write fault stays preempted for kPreemptionSeconds, or -1.
static long try_preempt_fault(void) {
  for (long offset = 0; offset < kFileSize; offset += kPageSize) (void)mapping[offset];
  const int page_map = open("/proc/self/pagemap", O_RDONLY);
  const off_t entry_offset = (off_t)((uintptr_t)mapping / kPageSize * 8);
  check_call(pread(page_map, page_map_entries, sizeof page_map_entries, entry_offset) > 0, "pread of pagemap");
  close(page_map);
  is_fault_preempted = false;
  sem_post(&fault_start);
  sem_wait(&timer_end);
  return is_fault_preempted ? fault_index * kPageSize : -1;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  local_path = arguments[1];
  remote_path = arguments[2];
  call_name = arguments[4];
  const bool preempts = strcmp(arguments[5], "preempted") == 0;
  descriptor = open(local_path, O_RDWR | O_CREAT, 0644);
  check_call(descriptor >= 0 && ftruncate(descriptor, kFileSize) == 0 && fsync(descriptor) == 0, "create");
  mapping = mmap(NULL, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {  // Before Linux 6.6.
    mapping = mmap(NULL, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, open(local_path, O_RDWR | O_DSYNC), 0);
  }
  check_call(mapping != MAP_FAILED, "mmap");
  if (preempts) start_fault_threads();
  for (intptr_t index = 1; index <= kSiblingCount && !preempts; ++index) start_thread(store_to_first_page, index);

  uint64_t check_count = 0;
  uint64_t failure_count = 0;
  for (const double deadline = get_seconds() + atof(arguments[3]); get_seconds() < deadline || check_count == 0;) {
    if (preempts) check_call(msync((char*)mapping, kFileSize, MS_SYNC) == 0, "msync");
    const int editor = begin_edit();
    const long offset = preempts ? try_preempt_fault() : 0;
    if (offset >= 0 && !store_and_check(offset, ++check_count, editor)) ++failure_count;
    if (offset < 0 && editor >= 0) close(editor);
    for (int index = 0; index < 2 && preempts; ++index) sem_wait(&round_end);
  }
  printf("%lu %lu\n", check_count, failure_count);
  fflush(stdout);
  _exit(0);
}
