#include "vfs/flush/killed_writer_table.h"

#include <ranges>

namespace sparsefs::vfs {

DeathId KilledWriterTable::add_death(const Death& death) {
  deaths[++last_death_id] = {death};
  return last_death_id;
}

void KilledWriterTable::classify_death(DeathId id, std::optional<overlay::ChangeNumber> protected_base) {
  DeathRecord& record = deaths.at(id);
  record.is_classified = true;
  record.protected_base = protected_base;
}

void KilledWriterTable::add_cut(const CloseState& close, FlushNumber flush, overlay::ChangeNumber last_change,
                                bool is_sync) {
  cuts[flush] = {last_change, last_death_id, is_sync, close.phase == ClosePhase::kAbandoned};
}

void KilledWriterTable::remove_cut(FlushNumber flush, bool is_committed) {
  const auto cut = cuts.extract(flush);
  if (!cut || !is_committed) return;
  for (DeathRecord& record : deaths | std::views::values) {
    record.committed_change = std::max(record.committed_change, cut.mapped().last_change);
  }
}

std::vector<Death> KilledWriterTable::decide_deaths(const CloseState& close) {
  std::vector<Death> abandoning_deaths;
  std::erase_if(deaths, [&](const auto& entry) {
    const auto& [id, record] = entry;
    if (!record.is_classified) return false;
    if (!record.protected_base || !close.is_pending(record.death.flush)) return true;
    const overlay::ChangeNumber protected_base = *record.protected_base;
    if (record.committed_change > protected_base) return true;
    const auto may_supersede_base = [&](const CutRecord& cut) {
      return cut.last_death_id < id && cut.last_change > protected_base;
    };
    if (std::ranges::any_of(cuts | std::views::values, may_supersede_base)) return false;
    for (CutRecord& cut : cuts | std::views::values) cut.follows_abandonment |= cut.last_death_id >= id;
    abandoning_deaths.push_back(record.death);
    return true;
  });
  return abandoning_deaths;
}

bool KilledWriterTable::has_unclassified_death() const {
  return !std::ranges::all_of(deaths | std::views::values, &DeathRecord::is_classified);
}

bool KilledWriterTable::has_sync_cut(overlay::ChangeNumber last_change) const {
  return std::ranges::any_of(cuts | std::views::values,
                             [&](const CutRecord& cut) { return cut.is_sync && cut.last_change == last_change; });
}

bool KilledWriterTable::follows_undecided_death(FlushNumber flush) const {
  return !deaths.empty() && deaths.begin()->first <= cuts.at(flush).last_death_id;
}

bool KilledWriterTable::has_abandoned_changes(const CloseState& close, FlushNumber flush) const {
  const auto cut = cuts.find(flush);
  return cut != cuts.end() && cut->second.follows_abandonment && close.phase == ClosePhase::kAbandoned;
}

}  // namespace sparsefs::vfs
