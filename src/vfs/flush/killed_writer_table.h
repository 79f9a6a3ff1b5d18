#pragma once

#include <map>
#include <vector>

#include "vfs/flush/close_state.h"
#include "vfs/flush/death_rules.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

using DeathId = uint64_t;

// A `protected_base` that no commit supersedes.
inline constexpr overlay::ChangeNumber kEveryBase = UINT64_MAX;

// The end of a writer that did not flush its changes.
struct Death {
  DeathPolicy policy = DeathPolicy::kProtectCheckpoint;
  FlushNumber flush = 0;  // The first one that covers the death.
  ProcessTime time;
  // The writer had kept the changes of a failed close from their discard, and its own flush would have committed them.
  bool follows_failed_close = false;
  bool precedes_writeback = false;  // Further stores may arrive, so their commit is left to the RELEASE.
};

// The undecided deaths of one file's writers, and their order among the cuts of the running flushes. Part of
// FlushState.
//
// The changes at a death are judged against the newest earlier cut that gets committed. A death is undecided until it
// is classified, and from then on while the result depends on a flush that is still running. A cut depends only on
// earlier deaths, and a death only on earlier cuts, so their waits form no cycle.
struct KilledWriterTable {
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

  std::map<DeathId, DeathRecord> deaths;
  std::map<FlushNumber, CutRecord> cuts;
  DeathId last_death_id = 0;

  DeathId add_death(const Death& death);
  // `protected_base` is the newest base on which the changes are a checkpoint edit, if there is one.
  void classify_death(DeathId id, std::optional<overlay::ChangeNumber> protected_base);
  void add_cut(const CloseState& close, FlushNumber flush, overlay::ChangeNumber last_change, bool is_sync);
  // Does nothing if `flush` has taken no cut.
  void remove_cut(FlushNumber flush, bool is_committed);
  // Removes the deaths that are now decided, and returns those that abandon the changes. Must follow each
  // classify_death() and remove_cut().
  std::vector<Death> decide_deaths(const CloseState& close);

  bool has_unclassified_death() const;
  // Whether a running flush with a number below `flush` has taken its cut.
  bool has_cut_before(FlushNumber flush) const { return !cuts.empty() && cuts.begin()->first < flush; }
  bool has_sync_cut(overlay::ChangeNumber last_change) const;
  // While either is true, only an fsync may commit the cut of `flush`.
  bool follows_undecided_death(FlushNumber flush) const;
  bool has_abandoned_changes(const CloseState& close, FlushNumber flush) const;
};

}  // namespace sparsefs::vfs
