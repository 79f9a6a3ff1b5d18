#include "vfs/process/fatal_signals.h"

#include <gtest/gtest.h>

#include <csignal>

namespace sparsefs::vfs {
namespace {

using procfs::TaskStatus;

constexpr procfs::SignalSet get_bit(int number) { return procfs::SignalSet{1} << (number - 1); }

TaskStatus make_signaled_thread(int number) {
  return {.namespace_process_ids = {7}, .has_address_space = true, .process_pending_signals = get_bit(number)};
}

TEST(FatalSignalsTest, DefaultActionDecides) {
  for (const int number : {SIGKILL, SIGTERM, SIGQUIT, SIGABRT, SIGXCPU, SIGALRM, SIGRTMAX}) {
    EXPECT_TRUE(has_pending_fatal_signal(make_signaled_thread(number))) << number;
    EXPECT_TRUE(has_pending_fatal_signal({.has_address_space = true, .thread_pending_signals = get_bit(number)}));
  }
  for (const int number : {SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU}) {
    EXPECT_FALSE(has_pending_fatal_signal(make_signaled_thread(number))) << number;
  }
}

TEST(FatalSignalsTest, SignalThatMayNotEndTheProcessIsNotFatal) {
  for (const auto mask : {&TaskStatus::blocked_signals, &TaskStatus::ignored_signals, &TaskStatus::caught_signals}) {
    TaskStatus thread = make_signaled_thread(SIGQUIT);
    thread.*mask = get_bit(SIGQUIT);
    EXPECT_FALSE(has_pending_fatal_signal(thread));
  }
  for (const int number : {SIGQUIT, SIGKILL}) {
    TaskStatus traced_thread = make_signaled_thread(number);
    traced_thread.tracer_id = 5;
    EXPECT_EQ(has_pending_fatal_signal(traced_thread), number == SIGKILL);
    TaskStatus init_thread = make_signaled_thread(number);
    init_thread.namespace_process_ids.push_back(1);
    EXPECT_EQ(has_pending_fatal_signal(init_thread), number == SIGKILL);
  }
}

TEST(FatalSignalsTest, SigkillThatANormalExitSendsToItsThreadsIsNoDeath) {
  const TaskStatus thread{.thread_pending_signals = get_bit(SIGKILL)};
  EXPECT_FALSE(has_pending_fatal_signal(thread));
  EXPECT_FALSE(shows_exit_by_signal(thread, thread));
}

TEST(FatalSignalsTest, SignalEndedAProcessIfItsMainThreadDidNotBlockIt) {
  const TaskStatus main_thread{.process_pending_signals = get_bit(SIGTERM)};
  const TaskStatus blocking_thread{.process_pending_signals = get_bit(SIGTERM), .blocked_signals = get_bit(SIGTERM)};
  EXPECT_TRUE(shows_exit_by_signal(blocking_thread, main_thread));
  EXPECT_FALSE(shows_exit_by_signal(blocking_thread, blocking_thread));
}

}  // namespace
}  // namespace sparsefs::vfs
