#pragma once

#include "vfs/flush/flush_actions.h"
#include "vfs/flush/flush_events.h"

// The part of apply_event() that handles killed writers, the stop and discards. Only flush_rules.cc includes it.

namespace sparsefs::vfs::rules {

// One call of apply_event().
struct Transition {
  FlushState& state;
  FlushActions actions;

  void add_action(actions::Action action) { actions.push_back(std::move(action)); }
};

struct DeathDetails {
  bool is_active_writer = false;
  bool precedes_writeback = false;              // See Death.
  std::optional<ProcessId> exiting_process_id;  // See actions::ClassifyDeath.
};

// Has the changes, as they are now, committed or abandoned. The death has the time FlushState::last_kill_time.
void record_death(Transition& transition, DeathPolicy policy, const DeathDetails& details = {});
// Abandons the changes for each death that is now decided so. Must follow the end of each flush.
void decide_deaths(Transition& transition);
// For a failure with the date `flush` whose writer got no error.
void record_unreported_failure(FlushState& state, ProcessTime time, FlushNumber flush);
// Does nothing in ClosePhase::kNormal, and during a flush, whose end calls it again.
void start_resolution(Transition& transition);
void request_discard(Transition& transition);
// These two tell the discard log what a crash could lose: changes, and stores to a mapping.
void update_dirty_state(Transition& transition);
void update_mapped_state(Transition& transition);

void apply_rule(Transition& transition, const events::ThreadKilled& event);
void apply_rule(Transition& transition, const events::ClosedMapperKilled& event);
void apply_rule(Transition& transition, const events::WatchedWriterKilled& event);
void apply_rule(Transition& transition, const events::DyingWriterTimedOut& event);
void apply_rule(Transition& transition, const events::DeathClassified& event);
void apply_rule(Transition& transition, const events::BarrierReached& event);
void apply_rule(Transition& transition, const events::BarrierFailed& event);
void apply_rule(Transition& transition, const events::ResolutionBegan& event);
void apply_rule(Transition& transition, const events::Stopped& event);

}  // namespace sparsefs::vfs::rules
