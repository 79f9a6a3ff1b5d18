#include "metadata/session/base_pin_table.h"

#include "base/weak_pointers.h"
#include "etcd/compaction_retry.h"
#include "etcd/record_checksum.h"
#include "metadata/backup/image_roots.h"
#include "metadata/history/history.h"
#include "metadata/keys.h"
#include "metadata/session/restore_grace.h"

namespace sparsefs::metadata {
namespace {

// Leaves room in a transaction for the conditions that every pin has.
constexpr size_t kMaxExpectedNameCount = 60;

BasePinState make_base_state(const CreatedPin& pin, InodeId id, const Head& head, std::string history_key) {
  return {.handle = pin.handle,
          .create_revision = pin.create_revision,
          .inode_id = id,
          .head = head,
          .history_key = std::move(history_key)};
}

// Only a metadata restore leaves a head that is older than a commit which the history lacks.
Result<bool> is_commit_rolled_back(etcd::KeyValueStore& etcd, const BasePinState& state, const CallContext& context) {
  if (state.history_key.empty()) return false;
  etcd::Transaction read;
  const auto head = read.add_get({keys::format_head(state.inode_id)});
  const auto entry = read.add_get({state.history_key});
  const auto result = TRY(etcd.execute(read, context));
  const etcd::KeyValue* stored = result.find_key(head);
  if (stored == nullptr || result.find_key(entry) != nullptr) return false;
  return stored->create_revision > state.head.sequence &&
         TRY(decode_commit(*stored)).entry.head.sequence < state.head.sequence;
}

// Whether retain_lost_revision() has made the state's handle.
bool is_retained(const BasePinState& state) { return state.is_lost && state.create_revision == 0; }

// Keeps the chunks of a revision whose pin a restore has deleted, for its readers. The state stays invalid for commits,
// since the host may also have been fenced, and the chunks collected, before the restore.
Status retain_lost_revision(etcd::KeyValueStore& etcd, PinWriter& writer, BasePinState& state,
                            const CallContext& context) {
  const bool had_pin = is_retained(state) || (!state.is_lost && state.create_revision != 0);
  if (!had_pin || state.history_key.empty() || state.pending_commit || !state.head.revision.root) return {};
  const std::optional<RestoreGrace> grace = TRY(find_restore_grace(etcd, context));
  if (!grace || state.handle->get_registration().create_revision > grace->sequence_offset) return {};
  if (const auto pin =
          TRY(writer.create_pin({BasePinRecord{state.inode_id, state.head}, {grace->condition}}, context))) {
    state.handle = pin->handle;
    state.create_revision = 0;
  }
  return {};
}

}  // namespace

// The pin is unresolved: it needs no condition on the head, so commits of other hosts cannot make it fail.
Result<PinnedInode> BasePinTable::pin_head(InodeId id, std::span<const EntryName> expected_names,
                                           AttachedRead* attached_read, const CallContext& context) {
  return etcd::retry_while_compacted(context, [&] { return try_pin_head(id, expected_names, attached_read, context); });
}

// After a lost reply, it reads the inode at the revision of the pin. If that is compacted, it releases the pin.
Result<PinnedInode> BasePinTable::try_pin_head(InodeId id, std::span<const EntryName> expected_names,
                                               AttachedRead* attached_read, const CallContext& context) {
  PinRequest request{BasePinRecord{id}, {etcd::require_present(keys::format_head(id))}};
  request.reads_inode = true;
  request.attached_read = attached_read;
  for (const EntryName& name : expected_names.first(std::min(expected_names.size(), kMaxExpectedNameCount))) {
    std::ranges::move(etcd::require_record(keys::format_entry(name), encode_entry({id, false})),
                      std::back_inserter(request.conditions));
  }
  request.adds_spare_upload_pin = true;
  const auto pin = TRY(writer_.create_pin(request, context));
  if (!pin) return make_error(ErrorCode::kStale, "inode {} was removed or renamed, or is not a regular file", id);
  StoredInode stored = TRY(pin->inode_keys.empty() ? read_inode(etcd_, id, pin->create_revision, context)
                                                   : decode_inode(id, pin->inode_keys, 0));
  const Head head = stored.inode.head;
  writer_.get_registry()->set_unresolved({pin->handle->get_pin_id(), pin->create_revision, {id, head}});
  std::string history_key = stored.head_commit_id.empty() ? "" : keys::format_history_entry(id, stored.head_commit_id);
  BasePinState state = make_base_state(*pin, id, head, std::move(history_key));
  const auto head_key = std::ranges::find(pin->inode_keys, keys::format_head(id), &etcd::KeyValue::key);
  if (head_key != pin->inode_keys.end() && !head.is_synced) {
    state.record = head_key->value;
    state.record_revision = head_key->mod_revision;
  }
  return PinnedInode{track_pin(std::move(state)), std::move(stored.inode)};
}

PreparedPin BasePinTable::prepare_pin(InodeId new_file_id) {
  return writer_.prepare_pin(new_file_id, [this, new_file_id](const CreatedPin& pin, const Head& head) {
    return track_pin(make_base_state(pin, new_file_id, head, ""));
  });
}

Result<PinnedInode> BasePinTable::pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) {
  BasePinState state = TRY(pin_history_entry(id, TRY(find_history_key(id, sequence, context)), context));
  Inode inode = TRY(read_inode(etcd_, id, state.create_revision, context)).inode;
  inode.head = state.head;
  return PinnedInode{track_pin(std::move(state)), std::move(inode)};
}

Result<std::shared_ptr<BasePin>> BasePinTable::pin_image_revision(const std::string& root_key, InodeId id,
                                                                  const Head& head, const CallContext& context) {
  return track_pin(TRY(pin_image_entry(root_key, id, head, context)));
}

Result<std::shared_ptr<BasePin>> BasePinTable::copy_pin(BasePin& source, const format::Revision& revision,
                                                        const CallContext& context) {
  const BasePinState state = source.get_state();
  if (state.head.revision == revision) {
    const auto pin =
        TRY(writer_.create_pin({BasePinRecord{state.inode_id, state.head}, state.make_conditions()}, context));
    if (pin) return track_pin(make_base_state(*pin, state.inode_id, state.head, state.history_key));
  }
  return make_error(ErrorCode::kConflict, "the source pin of inode {} no longer pins that revision", state.inode_id);
}

Result<std::shared_ptr<BasePin>> BasePinTable::pin_uncommitted_revision(const RevisionPinRequest& request,
                                                                        const CallContext& context) {
  const BasePinState base = request.base_pin->get_state();
  if (base.head.revision == request.base && have_one_registration(base, request.upload_pins, request.source_pins)) {
    const Head head{request.revision};
    const auto pin = TRY(writer_.create_pin(
        {BasePinRecord{base.inode_id, head}, make_pin_conditions(base, request.upload_pins, request.source_pins)},
        context));
    if (pin) return track_pin(make_base_state(*pin, base.inode_id, head, ""));
  }
  return make_error(ErrorCode::kConflict, "the base of inode {} has moved, or a pin is invalid", base.inode_id);
}

Status BasePinTable::renew_pin(BasePin& pin, const CallContext& context) {
  return pin.run_update(context, [&] { return renew_locked_pin(pin, context); });
}

Status BasePinTable::renew_invalid_pins(const Registration& registration, const CallContext& context) {
  for (const auto& pin : list_base_pins()) {
    const BasePinState state = pin->get_state();
    const bool is_current = state.handle->get_registration() == registration;
    if (state.is_lost ? is_current || !is_retained(state) : is_current && state.create_revision != 0) continue;
    // A commit may hold the pin for long, and must not delay the heartbeats. The next one tries again.
    Status status;
    std::ignore = pin->run_update({Deadline::min()}, [&] {
      status = renew_locked_pin(*pin, context);
      // Nothing retains the revision any more, so no later heartbeat may pin it.
      if (BasePinState lost = pin->get_state();
          has_error_code(status, ErrorCode::kFenced) && is_retained(lost) &&
          lost.handle->get_registration().create_revision < registration.create_revision) {
        lost.create_revision = lost.handle->get_registration().create_revision;
        pin->set_state(std::move(lost));
      }
      return status;
    });
    if (!has_error_code(status, ErrorCode::kFenced)) TRY(status);
  }
  return {};
}

std::vector<std::shared_ptr<BasePin>> BasePinTable::list_base_pins() {
  const MutexLock lock(mutex_);
  return lock_live_pointers(base_pins_);
}

void BasePinTable::adopt_base_pins(std::span<const std::shared_ptr<BasePin>> pins) {
  const MutexLock lock(mutex_);
  base_pins_.assign(pins.begin(), pins.end());
}

// Reads the whole history only if no pin of this host has the commit. A flush asks for the commit of its own base.
Result<std::string> BasePinTable::find_history_key(InodeId id, etcd::Sequence sequence, const CallContext& context) {
  for (const auto& pin : list_base_pins()) {
    if (auto key = pin->find_history_key(id, sequence)) return *std::move(key);
  }
  for (StoredHistoryEntry& stored : TRY(read_history(etcd_, id, 0, context))) {
    if (stored.entry.head.sequence == sequence) return std::move(stored.key);
  }
  return make_error(ErrorCode::kNotFound, "commit {} is not in the history of inode {}", sequence, id);
}

Result<BasePinState> BasePinTable::pin_history_entry(InodeId id, const std::string& history_key,
                                                     const CallContext& context) {
  while (!history_key.empty()) {  // Repeats only if the entry was compacted or removed meanwhile.
    const auto stored = TRY(etcd_.get(history_key, context));
    if (!stored) break;
    const Head head = TRY(decode_commit(*stored)).entry.head;
    const auto pin = TRY(writer_.create_pin(
        {BasePinRecord{id, head}, {etcd::require_mod_revision(history_key, stored->mod_revision)}}, context));
    if (pin) return make_base_state(*pin, id, head, history_key);
  }
  return make_error(ErrorCode::kNotFound, "the commit is not in the history of inode {}", id);
}

Result<BasePinState> BasePinTable::pin_image_entry(const std::string& root_key, InodeId id, const Head& head,
                                                   const CallContext& context) {
  // Repeats only if the key was written meanwhile, as by a recovery.
  while (const auto stored = TRY(etcd_.get(root_key, context))) {
    if (TRY(decode_image_root(*stored)).sequence != head.sequence) break;
    const auto pin = TRY(writer_.create_pin(
        {BasePinRecord{id, head}, {etcd::require_mod_revision(root_key, stored->mod_revision)}}, context));
    if (pin) return make_base_state(*pin, id, head, root_key);
  }
  return make_error(ErrorCode::kNotFound, "snapshot {} has been deleted", head.sequence);
}

Status BasePinTable::renew_locked_pin(BasePin& pin, const CallContext& context) {
  BasePinState state = pin.get_state();
  if (state.create_revision != 0 &&
      TRY(etcd_.execute({{state.handle->get_registration().make_condition()}}, context)).succeeded) {
    return {};
  }
  Result<BasePinState> renewed = make_error(ErrorCode::kNotFound, "the history was trimmed");
  if (state.history_key.starts_with(keys::kImageRoots)) {
    renewed = pin_image_entry(state.history_key, state.inode_id, state.head, context);
  } else if (state.head.revision.root) {
    renewed = pin_history_entry(state.inode_id, state.history_key, context);
  } else if (!TRY(is_commit_rolled_back(etcd_, state, context))) {
    // Such as the head of a new file, which is not in the history. It has no chunk to lose.
    PinRequest request{BasePinRecord{state.inode_id, state.head}};
    // A commit with an unknown outcome could apply twice if its history entry may have been trimmed.
    if (state.pending_commit) {
      request.conditions.push_back(etcd::require_absent(keys::format_trimmed_head(state.pending_commit->inode_id)));
    }
    const auto created = TRY(writer_.create_pin(request, context));
    if (created) renewed = make_base_state(*created, state.inode_id, state.head, state.history_key);
  }
  if (!renewed && renewed.error().code != ErrorCode::kNotFound) return std::unexpected(renewed.error());
  // Compaction keeps the sequence, but gives up the chunks of the revision that it replaces.
  if (!renewed || renewed->head.revision != state.head.revision) {
    TRY(retain_lost_revision(etcd_, writer_, state, context));
    state.is_lost = true;
    pin.set_state(state);
    return make_error(ErrorCode::kFenced, "this host was fenced, and commit {} of inode {} is no longer retained",
                      state.head.sequence, state.inode_id);
  }
  state.handle = renewed->handle;
  state.create_revision = renewed->create_revision;
  state.commit_key_revision = 0;
  state.is_lost = false;
  pin.set_state(std::move(state));
  return {};
}

std::shared_ptr<BasePin> BasePinTable::track_pin(BasePinState state) {
  auto pin = std::make_shared<BasePin>(std::move(state));
  const MutexLock lock(mutex_);
  base_pins_.push_back(pin);
  return pin;
}

}  // namespace sparsefs::metadata
