#include "metadata/edit/replacement_marks.h"

#include <sys/stat.h>

#include <ranges>

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kReplacementMarks = "sparsefs/replacement/";
// The remaining operations are for the lease and the metadata log.
constexpr size_t kMarksPerTransaction = etcd::kMaxOperationCount - 8;

struct ReplacementMark {
  InodeId edit_id = 0;
  InodeId result_id = 0;
  bool has_outside_link = false;  // The file keeps a name after the exchange, and so stays writable.
};

Result<ReplacementMark> decode_mark(const etcd::KeyValue& key) {
  return etcd::decode_json(key.value, key.key, [](const etcd::Json& json) {
    return ReplacementMark{json.at("edit"), json.at("result_inode"), json.at("has_outside_link")};
  });
}

etcd::Put make_mark_put(InodeId id, const ReplacementMark& mark) {
  const etcd::Json value{
      {"edit", mark.edit_id}, {"result_inode", mark.result_id}, {"has_outside_link", mark.has_outside_link}};
  return {std::format("{}{:016x}", format_replacement_marks(id), mark.edit_id), value.dump()};
}

}  // namespace

std::string format_replacement_marks(InodeId id) { return keys::format_prefix(kReplacementMarks, id); }

Result<bool> put_replacement_marks(etcd::KeyValueStore& etcd, const Edit& edit, const TreeState& tree,
                                   const ContextFactory& contexts) {
  std::map<InodeId, uint32_t> outside_link_counts;
  for (const TreeEntry& entry : tree.entries) {
    const uint32_t link_count = S_ISDIR(entry.inode.mode) ? 1 : entry.inode.link_count;
    --outside_link_counts.emplace(entry.inode.id, link_count).first->second;
  }
  for (const auto batch : outside_link_counts | std::views::chunk(kMarksPerTransaction)) {
    etcd::Transaction transaction{{etcd::require_present(edit.get_lease_key())}};
    for (const auto& [id, outside_link_count] : batch) {
      transaction.conditions.push_back(etcd::require_present(keys::format_attributes(id)));
      transaction.on_success.emplace_back(make_mark_put(id, {edit.id, edit.result_id, outside_link_count > 0}));
    }
    if (!TRY(etcd.execute(transaction, contexts.make_context())).succeeded) return false;
  }
  return true;
}

Result<bool> is_replaced(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence sequence, const CallContext& context) {
  const auto marks =
      TRY(etcd.execute({.on_success = {etcd::make_prefix_get(format_replacement_marks(id), sequence)}}, context));
  for (const etcd::KeyValue& key : marks.results.at(0)) {
    const ReplacementMark mark = TRY(decode_mark(key));
    const etcd::Get get{.key = keys::format_entry(make_result_name(mark.edit_id, mark.result_id)),
                        .revision = sequence};
    const auto entries = TRY(etcd.execute({.on_success = {get}}, context)).results.at(0);
    if (!mark.has_outside_link && !entries.empty() && TRY(decode_entry(entries.front())).id != mark.result_id)
      return true;
  }
  return false;
}

// The exchange is conditional on the entry of the result, and gives that entry to the replaced tree.
Status revoke_replacement_marks(etcd::KeyValueStore& etcd, std::span<const etcd::KeyValue> marks,
                                const CallContext& context) {
  for (const etcd::KeyValue& key : marks) {
    const ReplacementMark mark = TRY(decode_mark(key));
    if (mark.result_id == 0 && !mark.has_outside_link) {
      const Result<Edit> edit = read_edit(etcd, mark.edit_id, context);
      if (!has_error_code(edit, ErrorCode::kNotFound)) {
        return make_error(ErrorCode::kStale, "{} has ended, so its working copy cannot change",
                          format_edit_name(TRY(edit).id));
      }
    }
    const auto entry = TRY(etcd.get(keys::format_entry(make_result_name(mark.edit_id, mark.result_id)), context));
    const bool is_pending = entry && TRY(decode_entry(*entry)).id == mark.result_id;
    if (entry && !is_pending && !mark.has_outside_link) {
      return make_error(ErrorCode::kStale, "{} has replaced the directory tree of inode {}",
                        format_edit_name(mark.edit_id), TRY(keys::parse_number(key.key, kReplacementMarks)));
    }
    etcd::Transaction revocation{{etcd::require_mod_revision(key.key, key.mod_revision)}, {etcd::Delete{key.key}}};
    if (is_pending) {
      revocation.conditions.push_back(etcd::require_mod_revision(entry->key, entry->mod_revision));
      revocation.on_success.emplace_back(etcd::Put{entry->key, entry->value});
    }
    TRY(etcd.execute(revocation, context));
  }
  return {};
}

Status revoke_replacement_marks(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  etcd::Transaction read;
  const auto marks = read.add_get(etcd::make_prefix_get(format_replacement_marks(id)));
  const auto result = TRY(etcd.execute(read, context));
  return revoke_replacement_marks(etcd, result.get_keys(marks), context);
}

}  // namespace sparsefs::metadata
