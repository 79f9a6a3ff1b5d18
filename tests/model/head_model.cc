#include "model/head_model.h"

#include <algorithm>
#include <format>

namespace sparsefs::model {

Violation::Violation(std::string_view rule, std::string_view description)
    : std::runtime_error(std::format("VIOLATION {}: {}", rule, description)) {}

void require_rule(bool condition, std::string_view rule, std::string_view description) {
  if (!condition) throw Violation(rule, description);
}

std::string describe_difference(const Bytes& actual, const Bytes& expected) {
  return std::format("{} bytes, expected {}; the first difference is at offset {}", actual.size(), expected.size(),
                     std::ranges::mismatch(actual, expected).in1 - actual.begin());
}

void Revision::permit_sync() {
  is_synced = is_synced | kUnknown;
  for (const auto& candidate : candidates) candidate->permit_sync();
}

bool Revision::may_be_revision(const Revision& other) const {
  return this == &other ||
         std::ranges::any_of(candidates, [&](const auto& candidate) { return candidate->may_be_revision(other); });
}

void Cut::permit_sync() {
  may_be_synced = true;
  if (revision) revision->permit_sync();
}

void HeadModel::record_sync(const std::shared_ptr<Revision>& revision) {
  // An empty file has nothing to protect, and a new one has no commit to mark.
  if (revision == head_ && !head_->contents.empty()) head_->is_synced = true;
}

void HeadModel::permit_trimming() {
  for (const auto& revision : replaced_heads_) revision->may_be_trimmed = true;
}

bool HeadModel::builds_on_head(const Cut& cut) const {
  const auto previous = cut.previous.lock();
  return cut.base->may_be_revision(*head_) || (previous && (previous->revision == head_ || builds_on_head(*previous)));
}

void HeadModel::check_commit(size_t host_index, const Bytes& contents, bool is_synced) {
  std::vector<std::shared_ptr<Cut>> matches = cuts_;
  std::erase_if(matches, [&](const auto& cut) { return cut->host_index != host_index || cut->contents != contents; });
  require_rule(!matches.empty(), "commit-point", "no flush asked for the contents of the new head");
  std::erase_if(matches, [](const auto& cut) { return cut->is_closed; });
  require_rule(!matches.empty(), "exactly-once", "the new head repeats a commit, or undoes a later one of its handles");
  std::erase_if(matches, [&](const auto& cut) { return cut->end_step == 0 && !builds_on_head(*cut); });
  require_rule(!matches.empty(), "conditional-commit", "a commit that no process waited for replaced a newer head");
  std::erase_if(matches, [&](const auto& cut) { return cut->end_step < latest_start_step_ && !builds_on_head(*cut); });
  require_rule(!matches.empty(), "last-commit-wins",
               "the commit of a failed flush replaced one that began after that flush had returned");
  const bool may_be_synced = std::ranges::any_of(matches, &Cut::may_be_synced);
  require_rule(may_be_synced || !is_synced, "synced", "the new head is marked as synced, but no fsync asked for it");

  replaced_heads_.push_back(head_);
  head_ = std::make_shared<Revision>(contents, Certainty{may_be_synced, is_synced});
  for (const auto& cut : matches) cut->revision = head_;
  for (auto cut = matches.front(); cut; cut = cut->previous.lock()) cut->is_closed = true;
  latest_start_step_ = std::max(latest_start_step_, matches.front()->start_step);
}

void HeadModel::check_head(const Bytes& contents, bool is_synced) const {
  require_rule(contents == head_->contents, "last-commit-wins", "the head is not the last commit");
  require_rule(is_synced || !head_->is_synced.is_certain, "synced", "an fsync succeeded, but left the head unmarked");
  require_rule(!is_synced || head_->is_synced.is_possible, "synced", "the head is marked, but no fsync asked for it");
}

void HeadModel::check_draft(const Bytes& contents) {
  // A draft can be saved twice: if its reply is lost and the history drops it, the repeated request finds no trace.
  require_rule(std::ranges::contains(drafts_, contents, &Draft::contents), "draft",
               "a draft differs from all discarded changes");
  const auto required = std::ranges::find(drafts_, Draft{contents, /*is_required=*/true});
  if (required != drafts_.end()) required->is_required = false;
}

void HeadModel::check_required_drafts() const {
  require_rule(std::ranges::none_of(drafts_, &Draft::is_required), "draft",
               "discarded changes left no draft, although no fault was injected");
}

}  // namespace sparsefs::model
