#pragma once

#include <pthread.h>

#include <optional>

#include "base/result.h"
#include "base/units.h"

// Starts the threads that a process can do without, and records whether it has reached a limit on tasks.
namespace sparsefs {

// Returns nothing if the system refuses the thread. `name` is for the log.
std::optional<pthread_t> try_start_thread(std::string_view name, void* (*function)(void*), void* argument);

// Whether try_start_thread() has failed within the last `period`.
bool has_thread_start_failed(Duration period);
// If so, idle threads should exit at once, so that others can start.
bool is_near_task_limit();

// Describes a refused thread, with the remedy.
Error make_task_limit_error();
// For the end of a start: returns that error if try_start_thread() has ever failed, since a pool may have no thread.
Status check_threads_started();

}  // namespace sparsefs
