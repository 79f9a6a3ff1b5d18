#include "vfs/data/write_gate.h"

#include <gtest/gtest.h>

namespace sparsefs::vfs {
namespace {

constexpr ThreadId kSyncer = 10;
constexpr ThreadId kWriter = 11;

Status fail_barrier(const std::stop_token&) { return make_error(ErrorCode::kIo, "injected barrier failure"); }

// A write that would have to wait fails.
bool try_write(WriteGate& gate, ThreadId thread_id) {
  const std::stop_source source;
  source.request_stop();
  return gate.admit_write({.thread_id = thread_id, .stop_token = source.get_token()}).has_value();
}

TEST(WriteGateTest, OwnWritesNeedNoBarrier) {
  WriteGate gate;
  ASSERT_TRUE(try_write(gate, kSyncer));
  {
    const auto closure = gate.close_between_writes(kSyncer, fail_barrier);
    ASSERT_TRUE(closure);
    EXPECT_FALSE(try_write(gate, kWriter));
  }
  EXPECT_TRUE(try_write(gate, kWriter));
}

TEST(WriteGateTest, WritesOfOtherOrUnknownThreadsNeedABarrier) {
  for (const auto& [writer_id, syncer_id] : {std::pair{kWriter, kSyncer}, {kUnknownThread, kUnknownThread}}) {
    WriteGate gate;
    ASSERT_TRUE(try_write(gate, writer_id));
    ASSERT_TRUE(try_write(gate, syncer_id));
    EXPECT_FALSE(gate.close_between_writes(syncer_id, fail_barrier));
    gate.record_inode_lock();
    EXPECT_TRUE(gate.close_between_writes(syncer_id, fail_barrier));
  }
}

TEST(WriteGateTest, AnyHolderOfTheInodeLockEndsTheWaitForTheBarrier) {
  WriteGate gate;
  ASSERT_TRUE(try_write(gate, kWriter));
  const auto closure = gate.close_between_writes(kSyncer, [&](const std::stop_token& closure_token) {
    EXPECT_TRUE(try_write(gate, kWriter));  // The rest of the running call.
    gate.record_inode_lock();
    EXPECT_TRUE(closure_token.stop_requested());
    return fail_barrier(closure_token);
  });
  ASSERT_TRUE(closure);
  EXPECT_FALSE(try_write(gate, kWriter));
}

TEST(WriteGateTest, EachCacheGenerationCanWaitForItsOwnBarrier) {
  WriteGate gate;
  ASSERT_TRUE(try_write(gate, kWriter));
  auto closure = gate.close_between_writes(kSyncer, [&](const std::stop_token&) {
    EXPECT_TRUE(gate.close_between_writes(kSyncer + 2, [&](const std::stop_token&) {
      gate.record_inode_lock();
      return Status();
    }));
    return Status();
  });
  ASSERT_TRUE(closure);
  EXPECT_FALSE(try_write(gate, kWriter));
  closure->reset();
  EXPECT_TRUE(try_write(gate, kWriter));
}

TEST(WriteGateTest, OnlyAPauseAfterTrackedWritesReplacesTheBarrier) {
  for (const bool is_tracked : {true, false}) {
    WriteGate gate;
    auto admission = gate.admit_write({.thread_id = kWriter}).value();
    EXPECT_FALSE(gate.count_writes_if_idle());
    if (!is_tracked) gate.record_untracked_write();
    admission.reset();
    const auto closure = gate.close_between_writes(kSyncer, [&](const std::stop_token& closure_token) {
      const uint64_t write_count = gate.count_writes_if_idle().value();
      EXPECT_TRUE(try_write(gate, kWriter));
      EXPECT_FALSE(gate.try_close_idle_gate(write_count));
      EXPECT_EQ(gate.try_close_idle_gate(write_count + 1), is_tracked);
      return fail_barrier(closure_token);
    });
    EXPECT_EQ(closure.has_value(), is_tracked);
  }
}

}  // namespace
}  // namespace sparsefs::vfs
