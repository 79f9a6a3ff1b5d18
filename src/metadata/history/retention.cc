#include "metadata/history/retention.h"

#include <ranges>
#include <set>

#include "etcd/etcd_gateway.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

using Source = RetentionSetting::Source;

constexpr std::array<std::string_view, 3> kSourceNames = {"default", "config file", "command"};

Result<std::optional<RetentionSetting>> decode_retention(const std::optional<etcd::KeyValue>& key) {
  if (!key) return std::nullopt;
  const auto [keep_revisions, source_name] = TRY(etcd::decode_json(key->value, key->key, [](const etcd::Json& json) {
    return std::pair<uint64_t, std::string>(json.at("keep_revisions"), json.at("source"));
  }));
  const auto* source = std::ranges::find(kSourceNames, source_name);
  if (keep_revisions == 0 || source == kSourceNames.end()) {
    return make_error(ErrorCode::kCorrupt, "{} has the invalid value {}", key->key, key->value);
  }
  return RetentionSetting{keep_revisions, static_cast<Source>(source - kSourceNames.begin())};
}

RetentionPolicy make_policy(uint64_t keep_revisions, etcd::Sequence setting_revision) {
  return {.keep_revisions = keep_revisions, .setting_revision = setting_revision};
}

// Stores update(the stored setting) unless that is equal to it, and returns its policy.
Result<RetentionPolicy> update_retention(
    etcd::KeyValueStore& etcd, const std::function<RetentionSetting(const std::optional<RetentionSetting>&)>& update,
    const CallContext& context) {
  TRY(read_format_version(etcd, context));
  RetentionSetting updated;
  const auto update_value = [&](const std::optional<etcd::KeyValue>& key) -> Result<std::optional<std::string>> {
    const std::optional<RetentionSetting> stored = TRY(decode_retention(key));
    updated = update(stored);
    if (updated == stored) return std::nullopt;
    return make_retention_put(updated).value;
  };
  const etcd::Sequence revision = TRY(etcd.update_key(keys::kRetention, update_value, context));
  return make_policy(updated.keep_revisions, revision);
}

}  // namespace

Status validate_keep_revisions(uint64_t keep_revisions, std::string_view name) {
  if (keep_revisions >= 1 && keep_revisions <= kMaxKeepRevisions) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} must be between 1 and {}, got {}", name, kMaxKeepRevisions,
                    keep_revisions);
}

RetentionPolicy apply_file_policy(RetentionPolicy cluster_retention, const Policy& policy, Timestamp now) {
  if (policy.keep_revisions) cluster_retention.keep_revisions = *policy.keep_revisions;
  if (policy.keep_for) cluster_retention.keep_after = now - *policy.keep_for;
  return cluster_retention;
}

std::vector<size_t> rank_entries(std::span<const HistoryEntry> history) {
  auto indexes = std::views::iota(size_t{0}, history.size()) | std::ranges::to<std::vector>();
  const size_t head_index = std::ranges::find_if(history, &HistoryEntry::was_head) - history.begin();
  const auto get_recency = [&](size_t index) {
    const HistoryEntry& entry = history[index];
    return std::tuple(index == head_index, std::max(entry.end_sequence, entry.head.sequence), entry.head.sequence);
  };
  std::ranges::stable_sort(indexes, std::greater(), get_recency);
  auto unplaced = indexes.begin() + (head_index < history.size() ? 1 : 0);
  const auto promote = [&](auto position) {
    if (position >= unplaced && position != indexes.end()) std::ranges::rotate(unplaced++, position, position + 1);
  };
  // They differ once an older file was renamed over a newer one.
  const auto get_synced_sequence = [&](size_t index) {
    return history[index].head.is_synced ? history[index].head.sequence : 0;
  };
  const auto last_synced = std::ranges::find_if(indexes, get_synced_sequence);
  if (last_synced == indexes.end()) return indexes;
  promote(last_synced);
  promote(std::ranges::max_element(indexes, {}, get_synced_sequence));
  return indexes;
}

std::vector<bool> select_retained_entries(std::span<const HistoryEntry> history, const RetentionPolicy& policy) {
  const std::vector<size_t> ranked_indexes = rank_entries(history);
  std::vector<bool> is_retained(history.size());
  std::set<etcd::Sequence> head_sequences;
  uint64_t draft_budget = policy.min_draft_budget;
  for (const size_t index : ranked_indexes) {
    const HistoryEntry& entry = history[index];
    const bool is_recent = entry.time > policy.keep_after && head_sequences.size() < kMaxPolicyRevisionCount;
    if (!entry.was_head || (head_sequences.size() >= policy.keep_revisions && !is_recent)) continue;
    is_retained[index] = head_sequences.insert(entry.head.sequence).second;
    draft_budget = std::max(draft_budget, entry.head.revision.data_bytes);
  }
  const etcd::Sequence min_draft_sequence = head_sequences.size() < policy.keep_revisions ? 0 : *head_sequences.begin();
  std::set<etcd::Sequence> draft_sequences;
  uint64_t draft_bytes = 0;
  for (const size_t index : ranked_indexes) {
    const HistoryEntry& draft = history[index];
    if (draft_sequences.size() == std::min(policy.keep_drafts, policy.keep_revisions)) break;
    if (draft.was_head || draft.head.sequence < min_draft_sequence) continue;
    if (!draft_sequences.insert(draft.head.sequence).second) continue;
    const uint64_t data_bytes = draft.head.revision.data_bytes;
    // A draft shares what it did not write only with its base.
    const bool is_base_retained = head_sequences.contains(draft.base_sequence);
    draft_bytes += is_base_retained ? std::min(draft.written_bytes.value_or(data_bytes), data_bytes) : data_bytes;
    is_retained[index] = draft_sequences.size() == 1 || draft_bytes <= draft_budget;
  }
  return is_retained;
}

std::string_view get_source_name(Source source) { return kSourceNames.at(std::to_underlying(source)); }

etcd::Put make_retention_put(const RetentionSetting& setting) {
  return {keys::kRetention,
          etcd::Json{{"keep_revisions", setting.keep_revisions}, {"source", get_source_name(setting.source)}}.dump()};
}

Result<std::optional<RetentionSetting>> read_retention(etcd::KeyValueStore& etcd, const CallContext& context) {
  TRY(read_format_version(etcd, context));
  return decode_retention(TRY(etcd.get(keys::kRetention, context)));
}

Status set_retention(etcd::KeyValueStore& etcd, uint64_t keep_revisions, const CallContext& context) {
  TRY(validate_keep_revisions(keep_revisions, "keep_revisions"));
  TRY(update_retention(etcd, [&](const auto&) { return RetentionSetting{keep_revisions, Source::kCommand}; }, context));
  // A lower retention removes revisions, which may be the only way to free a full store.
  TRY(etcd.execute({.confirmed_branch = etcd::Branch::kBoth, .is_removal = true}, context));
  return {};
}

Result<RetentionPolicy> adopt_configured_retention(etcd::KeyValueStore& etcd, std::optional<uint64_t> configured,
                                                   const CallContext& context) {
  const auto adopt = [&](const std::optional<RetentionSetting>& stored) {
    const RetentionSetting current = stored.value_or(RetentionSetting());
    const bool is_adopted =
        configured && (current.source == Source::kDefault ||
                       (current.source == Source::kConfigFile && *configured > current.keep_revisions));
    return is_adopted ? RetentionSetting{*configured, Source::kConfigFile} : current;
  };
  return update_retention(etcd, adopt, context);
}

Result<std::optional<RetentionPolicy>> resolve_retention(etcd::KeyValueStore& etcd, std::optional<uint64_t> configured,
                                                         const CallContext& context) {
  TRY(read_format_version(etcd, context));
  const auto key = TRY(etcd.get(keys::kRetention, context));
  std::optional<uint64_t> keep_revisions = configured;
  if (const std::optional<RetentionSetting> stored = TRY(decode_retention(key))) {
    keep_revisions = std::max(stored->keep_revisions, stored->source == Source::kCommand ? 0 : configured.value_or(0));
  }
  if (!keep_revisions) return std::nullopt;
  return make_policy(*keep_revisions, key ? key->mod_revision : 0);
}

}  // namespace sparsefs::metadata
