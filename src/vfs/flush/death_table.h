#pragma once

#include <map>
#include <vector>

#include "vfs/flush/close_state.h"
#include "vfs/flush/death_rules.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

struct Death {
  DeathPolicy policy = DeathPolicy::kProtectCheckpoint;
  FlushGeneration epoch = 0;
  ProcessTime time;
  // The writer had kept the changes of a failed close from their discard, and its own flush would have committed them.
  bool follows_failed_close = false;
  bool precedes_writeback = false;  // Further stores may arrive, so their commit is left to the RELEASE.
};

// The undecided deaths of one file's writers, and their order among the cuts of the running flushes.
//
// The changes at a death are judged against the newest earlier cut that gets committed. A death is undecided until it
// is classified, and from then on while the result depends on a flush that is still running. A cut depends only on
// earlier deaths, and a death only on earlier cuts, so their waits form no cycle. No I/O and no lock.
class DeathTable {
 public:
  using DeathId = uint64_t;

  // A `protected_base` that no commit supersedes.
  static constexpr overlay::ChangeNumber kEveryBase = UINT64_MAX;

  explicit DeathTable(const CloseState& state) : state_(state) {}

  DeathId add_death(const Death& death);
  // `protected_base` is the newest base on which the changes are a checkpoint edit, if there is one.
  void classify_death(DeathId id, std::optional<overlay::ChangeNumber> protected_base);
  void add_cut(FlushGeneration flush, overlay::ChangeNumber last_change, bool is_sync);
  // Does nothing if the flush has taken no cut.
  void remove_cut(FlushGeneration flush, bool is_committed);
  // Removes the deaths that are now decided, and returns those that abandon the changes. Must follow each
  // classify_death() and remove_cut().
  std::vector<Death> decide_deaths();

  bool has_unclassified_death() const;
  // Whether a running flush that began before `epoch` has taken its cut.
  bool has_cut_before(FlushGeneration epoch) const { return !cuts_.empty() && cuts_.begin()->first < epoch; }
  bool has_sync_cut(overlay::ChangeNumber last_change) const;
  // While either is true, only an fsync may commit the cut of `flush`.
  bool follows_undecided_death(FlushGeneration flush) const;
  bool has_abandoned_changes(FlushGeneration flush) const;

 private:
  struct DeathRecord {
    Death death;
    bool is_classified = false;
    std::optional<overlay::ChangeNumber> protected_base;
    overlay::ChangeNumber committed_change = 0;  // By the flushes that have ended since the death.
  };

  struct CutRecord {
    overlay::ChangeNumber last_change = 0;
    DeathId last_death_id = 0;
    bool is_sync = false;
    bool follows_abandonment = false;
  };

  const CloseState& state_;
  std::map<DeathId, DeathRecord> deaths_;
  std::map<FlushGeneration, CutRecord> cuts_;
  DeathId last_death_id_ = 0;
};

}  // namespace sparsefs::vfs
