// Drives apply_event() with random interleavings of requests and background tasks, and checks it against a record of
// the changes that counts them itself.

#include <gtest/gtest.h>

#include <random>

#include "base/struct_codec.h"
#include "vfs/flush/flush_queries.h"
#include "vfs/flush/flush_rules.h"

namespace sparsefs::vfs {
namespace {

using namespace events;
using metadata::CommitKind;
using metadata::CommitPolicy;
using overlay::ChangeNumber;

struct Totals {
  size_t commit_count = 0;
  size_t discard_count = 0;
  size_t refused_cut_count = 0;
};

std::vector<size_t> describe_actions(const FlushActions& list) {
  std::vector<size_t> indexes(list.size());
  std::ranges::transform(list, indexes.begin(), &actions::Action::index);
  return indexes;
}

class RandomFile {
 public:
  RandomFile(uint32_t seed, Totals& totals)
      : random_(seed), totals_(totals), policy_(static_cast<CommitPolicy>(seed % 3)) {}

  void run_random_step() {
    if (choose_index(2) == 0 && !tasks_.empty()) return run_random_task();
    if (handles_.empty() || choose_index(8) == 0) return open_handle();
    const auto [handle_id, process] = *std::next(handles_.begin(), choose_index(handles_.size()));
    const size_t choice = choose_index(40);
    if (choice < 14) return write_bytes(handle_id, process);
    if (choice < 18) return write_back_page(handle_id);
    if (choice < 28) return begin_flush(choice < 21 ? CommitKind::kSync : CommitKind::kClose);
    if (choice < 36) return end_process(handle_id, choice < 32 ? ProcessPhase::kKilled : ProcessPhase::kExiting);
    send_event(choice < 39 ? Event(DiscardRequested{}) : Event(WritebackFailed{}));
  }

  // Every change must end up committed or discarded, with nothing left that a request could wait for.
  void end_all_processes() {
    while (!handles_.empty() || !tasks_.empty()) {
      tasks_.empty() ? end_process(handles_.begin()->first, ProcessPhase::kExiting) : run_random_task();
    }
    EXPECT_EQ(last_change_, resolved_change_);
    EXPECT_FALSE(state_.has_failure() || state_.close.is_flushing() || is_discard_pending(state_));
    EXPECT_TRUE(state_.writers.handles.empty() && state_.killed_writers.deaths.empty() &&
                state_.killed_writers.cuts.empty());
  }

 private:
  size_t choose_index(size_t count) { return random_() % count; }

  void run_random_task() {
    std::swap(tasks_[choose_index(tasks_.size())], tasks_.back());
    const std::function<void()> task = std::move(tasks_.back());
    tasks_.pop_back();
    task();
  }

  void observe_file() {
    apply_event(state_,
                FileObserved{{.contents = {.size = 8, .is_dirty = last_change_ > resolved_change_, .committed_size = 8},
                              .name = "model",
                              .commit_policy = policy_}});
  }

  // Returns false if the event is refused.
  bool send_event(const Event& event) {
    observe_file();
    // A state that has been through a handover behaves as the original.
    FlushState loaded = decode_struct<FlushState>(encode_struct(state_).value()).value();
    const FlushActions actions = apply_event(state_, event);
    EXPECT_EQ(describe_actions(apply_event(loaded, event)), describe_actions(actions));
    EXPECT_EQ(encode_struct(loaded).value(), encode_struct(state_).value());
    for (const actions::Action& action : actions) std::visit([&](const auto& item) { run_action(item); }, action);
    return find_action<actions::Refuse>(actions) == nullptr;
  }

  void run_action(const auto&) {}
  void run_action(const actions::RecordChange&) { is_logged_as_dirty_ = true; }
  void run_action(const actions::RecordCleanFile&) {
    EXPECT_EQ(last_change_, resolved_change_) << "a crash would lose changes with no error";
    is_logged_as_dirty_ = false;
  }
  void run_action(const actions::StartResolution&) {
    tasks_.emplace_back([this] { send_event(ResolutionBegan{}); });
  }

  void run_action(const actions::ClassifyDeath& action) {
    const bool is_protected =
        action.policy == DeathPolicy::kAbandon || (may_abandon_changes(action.policy) && choose_index(2) == 0);
    if (is_protected) protected_changes_.insert(last_change_);
    tasks_.emplace_back([this, action, is_protected] {
      send_event(DeathClassified{.death_id = action.death_id,
                                 .protected_base = is_protected ? std::optional(kEveryBase) : std::nullopt});
    });
  }

  void run_action(const actions::StartCommit& action) {
    if (action.mode == CutMode::kUseBarrier && action.death && choose_index(2) == 0) {
      tasks_.emplace_back([this, death = *action.death] { send_event(BarrierReached{.death = death}); });
    } else if (const FlushNumber flush = state_.close.next_flush; send_event(BackgroundCutTaken{last_change_})) {
      ++running_flush_count_;
      schedule_commit(flush, CommitKind::kBackground);
    }
  }

  void run_action(const actions::DiscardChanges& action) {
    EXPECT_EQ(running_flush_count_ + running_change_count_, 0);
    for (const auto& [handle_id, process] : handles_) {
      if (last_change_by_handle_[handle_id] <= resolved_change_) continue;
      EXPECT_TRUE(std::ranges::contains(action.revoked_handle_ids, handle_id))
          << "its flush would confirm lost changes";
    }
    for (const HandleId handle_id : action.revoked_handle_ids) handles_.erase(handle_id);
    resolved_change_ = last_change_;
    is_logged_as_dirty_ = false;
    ++totals_.discard_count;
  }

  void open_handle() {
    const ProcessIdentity process{++last_process_id_};
    send_event(HandleOpened{.handle = {.is_mappable = true, .has_accessed = true}, .opener = process});
    handles_[state_.writers.last_handle_id] = process;
  }

  // The kernel releases no handle during one of its requests.
  void apply_change_later(HandleId handle_id, std::function<void()> on_applied) {
    ++running_change_count_;
    busy_handles_.insert(handle_id);
    tasks_.emplace_back([this, handle_id, on_applied = std::move(on_applied)] {
      last_change_by_handle_[handle_id] = ++last_change_;
      --running_change_count_;
      busy_handles_.erase(busy_handles_.find(handle_id));
      on_applied();
      EXPECT_TRUE(is_logged_as_dirty_);
    });
  }

  void write_bytes(HandleId handle_id, ProcessIdentity process) {
    const Change change{handle_id, process};
    if (!send_event(ChangeRequested{change})) return;
    send_event(ApplicationBegan{});
    apply_change_later(handle_id, [this, change, start_flush = state_.close.next_flush] {
      if (state_.close.next_flush != start_flush) send_event(ChangeOvertaken{change, /*is_dirty=*/true});
      send_event(ApplicationEnded{});
    });
  }

  void write_back_page(HandleId handle_id) {
    if (!send_event(WritebackBegan{{handle_id}})) return;
    apply_change_later(handle_id, [this, handle_id] { send_event(WritebackEnded{{handle_id}}); });
  }

  void begin_flush(CommitKind kind) {
    const FlushNumber flush = state_.close.next_flush;
    if (kind != CommitKind::kSync && state_.killed_writers.has_unclassified_death()) return;
    if (!send_event(FlushRequested{kind})) return;
    ++running_flush_count_;
    tasks_.emplace_back([this, flush, kind] {
      send_event(CutTaken{flush, last_change_, kind == CommitKind::kSync});
      schedule_commit(flush, kind);
    });
  }

  void schedule_commit(FlushNumber flush, CommitKind kind) {
    tasks_.emplace_back([this, flush, kind, cut = last_change_] { run_commit(flush, kind, cut); });
  }

  void run_commit(FlushNumber flush, CommitKind kind, ChangeNumber cut) {
    if (must_delay_cut(state_, flush, kind)) {
      tasks_.emplace_back([this, flush, kind, cut] { run_commit(flush, kind, cut); });
      return;
    }
    const bool is_refused = find_cut_refusal(state_, flush, kind).has_value();
    const bool has_succeeded = !is_refused && choose_index(4) > 0;
    totals_.refused_cut_count += is_refused ? 1 : 0;
    if (has_succeeded) record_commit(kind, cut);
    --running_flush_count_;
    send_event(kind == CommitKind::kBackground
                   ? Event(BackgroundCommitEnded{.flush = flush, .has_succeeded = has_succeeded})
                   : Event(FlushEnded{.flush = flush, .has_succeeded = has_succeeded}));
  }

  void record_commit(CommitKind kind, ChangeNumber cut) {
    // A cut with no later change may precede the death.
    const auto is_published = [&](ChangeNumber change) { return resolved_change_ < change && change < cut; };
    if (kind != CommitKind::kSync) {
      EXPECT_TRUE(std::ranges::none_of(protected_changes_, is_published))
          << "only an fsync may commit abandoned changes";
    }
    resolved_change_ = std::max(resolved_change_, cut);
    ++totals_.commit_count;
  }

  // An exit leaves its changes to the RELEASE, as that of a process with only a mapping does.
  void end_process(HandleId handle_id, ProcessPhase phase) {
    if (busy_handles_.contains(handle_id)) return;
    const ProcessIdentity process = handles_.extract(handle_id).mapped();
    send_event(CloseBegan{handle_id, process});
    const CloseAction action =
        phase == ProcessPhase::kKilled
            ? choose_close_action(get_close_facts(state_, handle_id, process, phase), [] { return false; })
            : CloseAction::kIgnore;
    send_event(CloseEndedWithoutFlush{.handle_id = handle_id, .closer = {process, phase}, .action = action});
    tasks_.emplace_back([this, handle_id] {
      if (state_.has_handle(handle_id)) send_event(HandleReleased{.handle_id = handle_id});
    });
  }

  std::mt19937 random_;
  Totals& totals_;
  const CommitPolicy policy_;
  FlushState state_{.max_process_count = 4};
  std::vector<std::function<void()>> tasks_;
  std::map<HandleId, ProcessIdentity> handles_;
  std::multiset<HandleId> busy_handles_;
  std::map<HandleId, ChangeNumber> last_change_by_handle_;
  std::set<ChangeNumber> protected_changes_;  // The last change at each death that abandons the changes.
  ProcessId last_process_id_ = 0;
  ChangeNumber last_change_ = 0;
  ChangeNumber resolved_change_ = 0;  // The changes up to it are committed or discarded.
  size_t running_flush_count_ = 0;
  size_t running_change_count_ = 0;
  bool is_logged_as_dirty_ = false;
};

TEST(FlushRulesPropertyTest, EveryChangeIsCommittedOrDiscardedAsTheRulesPermit) {
  Totals totals;
  for (uint32_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomFile file(seed, totals);
    for (int step = 0; step < 60; ++step) file.run_random_step();
    file.end_all_processes();
  }
  EXPECT_GT(totals.commit_count, 500);
  EXPECT_GT(totals.discard_count, 100);
  EXPECT_GT(totals.refused_cut_count, 10);
}

}  // namespace
}  // namespace sparsefs::vfs
