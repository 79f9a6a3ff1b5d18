#include "vfs/flush/death_table.h"

#include <ranges>

namespace sparsefs::vfs {

DeathTable::DeathId DeathTable::add_death(const Death& death) {
  deaths_[++last_death_id_] = {death};
  return last_death_id_;
}

void DeathTable::classify_death(DeathId id, std::optional<overlay::ChangeNumber> protected_base) {
  DeathRecord& record = deaths_.at(id);
  record.is_classified = true;
  record.protected_base = protected_base;
}

void DeathTable::add_cut(FlushGeneration flush, overlay::ChangeNumber last_change, bool is_sync) {
  cuts_[flush] = {last_change, last_death_id_, is_sync, state_.get_phase() == ClosePhase::kAbandoned};
}

void DeathTable::remove_cut(FlushGeneration flush, bool is_committed) {
  const auto cut = cuts_.extract(flush);
  if (!cut || !is_committed) return;
  for (DeathRecord& record : deaths_ | std::views::values) {
    record.committed_change = std::max(record.committed_change, cut.mapped().last_change);
  }
}

std::vector<Death> DeathTable::decide_deaths() {
  std::vector<Death> abandoning_deaths;
  std::erase_if(deaths_, [&](const auto& entry) {
    const auto& [id, record] = entry;
    if (!record.is_classified) return false;
    if (!record.protected_base || !state_.is_pending(record.death.epoch)) return true;
    const overlay::ChangeNumber protected_base = *record.protected_base;
    if (record.committed_change > protected_base) return true;
    const auto may_supersede_base = [&](const CutRecord& cut) {
      return cut.last_death_id < id && cut.last_change > protected_base;
    };
    if (std::ranges::any_of(cuts_ | std::views::values, may_supersede_base)) return false;
    for (CutRecord& cut : cuts_ | std::views::values) cut.follows_abandonment |= cut.last_death_id >= id;
    abandoning_deaths.push_back(record.death);
    return true;
  });
  return abandoning_deaths;
}

bool DeathTable::has_unclassified_death() const {
  return !std::ranges::all_of(deaths_ | std::views::values, &DeathRecord::is_classified);
}

bool DeathTable::has_sync_cut(overlay::ChangeNumber last_change) const {
  return std::ranges::any_of(cuts_ | std::views::values,
                             [&](const CutRecord& cut) { return cut.is_sync && cut.last_change == last_change; });
}

bool DeathTable::follows_undecided_death(FlushGeneration flush) const {
  return !deaths_.empty() && deaths_.begin()->first <= cuts_.at(flush).last_death_id;
}

bool DeathTable::has_abandoned_changes(FlushGeneration flush) const {
  const auto cut = cuts_.find(flush);
  return cut != cuts_.end() && cut->second.follows_abandonment && state_.get_phase() == ClosePhase::kAbandoned;
}

}  // namespace sparsefs::vfs
