#include "vfs/process/fatal_signals.h"

#include <csignal>

namespace sparsefs::vfs {
namespace {

using procfs::SignalSet;

constexpr SignalSet make_signal_set(auto... numbers) { return ((SignalSet{1} << (numbers - 1)) | ...); }

constexpr SignalSet kKillSignal = make_signal_set(SIGKILL);
// The default action of every other signal ends the process.
constexpr SignalSet kNonFatalSignals =
    make_signal_set(SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU);

// Leaves out SIGKILL, which an exit and an exec also make pending in the other threads of their process.
bool has_unhandled_signal(const procfs::TaskStatus& thread) {
  const SignalSet excluded_signals =
      thread.blocked_signals | thread.ignored_signals | thread.caught_signals | kNonFatalSignals | kKillSignal;
  return ((thread.thread_pending_signals | thread.process_pending_signals) & ~excluded_signals) != 0;
}

bool was_process_sent_sigkill(const procfs::TaskStatus& thread) {
  return (thread.process_pending_signals & kKillSignal) != 0;
}

}  // namespace

// The kernel turns a fatal signal into a SIGKILL for each thread, unless it dumps core or no thread can take it at
// once.
bool has_pending_fatal_signal(const procfs::TaskStatus& thread) {
  if (was_process_sent_sigkill(thread)) return true;
  if (!thread.has_address_space) return false;
  if (has_pending_kill_signal(thread)) return true;
  // A tracer can suppress any other signal, and the first process of a PID namespace discards it.
  const bool is_namespace_init = !thread.namespace_process_ids.empty() && thread.namespace_process_ids.back() == 1;
  return thread.tracer_id == 0 && !is_namespace_init && has_unhandled_signal(thread);
}

bool has_pending_kill_signal(const procfs::TaskStatus& thread) {
  return ((thread.thread_pending_signals | thread.process_pending_signals) & kKillSignal) != 0;
}

// The thread that closes the descriptors may block every signal, as those of io_uring do.
bool shows_exit_by_signal(const procfs::TaskStatus& thread, const procfs::TaskStatus& main_thread) {
  return was_process_sent_sigkill(thread) || has_unhandled_signal(thread) || has_unhandled_signal(main_thread);
}

}  // namespace sparsefs::vfs
