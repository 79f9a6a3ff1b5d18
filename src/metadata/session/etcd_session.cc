#include "metadata/session/etcd_session.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <set>
#include <thread>

#include "base/metrics.h"
#include "etcd/compaction_retry.h"
#include "metadata/backup/image_roots.h"
#include "metadata/history/commit.h"
#include "metadata/history/history.h"
#include "metadata/history/synced_mark.h"
#include "metadata/keys.h"
#include "metadata/session/pin_registry.h"
#include "metadata/session/transferable_session.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kUnpinInterval{50};
constexpr Duration kBackgroundTimeout{30000};
constexpr Duration kShutdownTimeout{2000};
// An older spare could be from before a fencing that this host has not noticed yet.
constexpr Duration kSpareUploadPinLifetime{1000};
constexpr Duration kPendingCompactionLifetime = std::chrono::minutes(1);
constexpr uint64_t kHeartbeatsPerReconciliation = 12;
// Leaves room in a transaction for the conditions that every pin has.
constexpr size_t kMaxExpectedNameCount = 120;

struct PinRequest {
  std::optional<BasePinRecord> base;  // Absent for an upload pin.
  std::vector<etcd::Compare> conditions;
  bool reads_inode = false;
  bool adds_spare_upload_pin = false;
  AttachedRead* attached_read = nullptr;
};

struct CreatedPin {
  std::shared_ptr<const PinHandle> handle;
  etcd::Sequence create_revision = 0;
  std::vector<etcd::KeyValue> inode_keys;  // If `reads_inode`, and the first copy of the transaction succeeded.
};

struct SpareUploadPin {
  std::shared_ptr<const PinHandle> handle;  // Null if there is none.
  Deadline expiry;
};

BasePinState make_base_state(const CreatedPin& pin, InodeId id, const Head& head, std::string history_key) {
  return {.handle = pin.handle,
          .create_revision = pin.create_revision,
          .inode_id = id,
          .head = head,
          .history_key = std::move(history_key)};
}

class EtcdSession final : public TransferableSession {
 public:
  EtcdSession(etcd::KeyValueStore& etcd, HostInfo host)
      : etcd_(etcd),
        host_(std::move(host)),
        conflict_count_(get_counter("conflicting_commits", "Commits that dropped the changes of a newer head")) {}

  ~EtcdSession() override {
    if (!background_thread_.joinable()) return;
    background_thread_.request_stop();
    background_thread_.join();
    const auto result =
        delete_registration(etcd_, get_registration().session_id, {}, {make_deadline(kShutdownTimeout)});
    if (!result) spdlog::warn("this host's pins stay until it is fenced: {}", result.error().message);
  }

  Status start(const CallContext& context) override {
    TRY(replace_registration({}, context));
    next_heartbeat_ = make_deadline(host_.heartbeat_interval);
    resume();
    return {};
  }

  Status refresh_registration(const CallContext& context) override { return send_heartbeat(false, context); }

  SessionState suspend() override {
    background_thread_ = {};
    return {get_registration(), registry_, list_base_pins(), observed_revision_};
  }

  Status adopt_state(const SessionState& state, const CallContext& context) override {
    if (!TRY(etcd_.execute({{state.registration.make_condition()}}, context)).succeeded) {
      return make_error(ErrorCode::kFenced, "the running mount is not registered in the configured cluster");
    }
    registry_ = state.registry;
    observed_revision_ = state.observed_revision;
    const MutexLock lock(mutex_);
    registration_ = state.registration;
    base_pins_.assign(state.base_pins.begin(), state.base_pins.end());
    return {};
  }

  void resume() override {
    if (background_thread_.joinable()) return;
    background_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_background_work(stop_token); });
  }

  // The pin is unresolved: it needs no condition on the head, so commits of other hosts cannot make it fail.
  Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names,
                               const CallContext& context) override {
    return etcd::retry_while_compacted(context, [&] { return try_pin_head(id, expected_names, nullptr, context); });
  }

  Result<PinnedInode> pin_head_and_read(InodeId id, std::span<const EntryName> expected_names, AttachedRead& read,
                                        const CallContext& context) override {
    return etcd::retry_while_compacted(context, [&] { return try_pin_head(id, expected_names, &read, context); });
  }

  // After a lost reply, it reads the inode at the revision of the pin. If that is compacted, it releases the pin.
  Result<PinnedInode> try_pin_head(InodeId id, std::span<const EntryName> expected_names, AttachedRead* attached_read,
                                   const CallContext& context) {
    PinRequest request{BasePinRecord{id}, {etcd::require_present(keys::format_head(id))}};
    request.reads_inode = true;
    request.attached_read = attached_read;
    for (const EntryName& name : expected_names.first(std::min(expected_names.size(), kMaxExpectedNameCount))) {
      request.conditions.push_back({.key = keys::format_entry(name),
                                    .target = etcd::Compare::Target::kValue,
                                    .value = encode_entry({id, false})});
    }
    request.adds_spare_upload_pin = !has_spare_upload_pin();
    const auto pin = TRY(create_pin(request, context));
    if (!pin) return make_error(ErrorCode::kStale, "inode {} was removed or renamed, or is not a regular file", id);
    StoredInode stored = TRY(pin->inode_keys.empty() ? read_inode(etcd_, id, pin->create_revision, context)
                                                     : decode_inode(id, pin->inode_keys, 0));
    const Head head = stored.inode.head;
    registry_->set_unresolved({pin->handle->get_pin_id(), pin->create_revision, {id, head}});
    std::string history_key =
        stored.head_commit_id.empty() ? "" : keys::format_history_entry(id, stored.head_commit_id);
    BasePinState state = make_base_state(*pin, id, head, std::move(history_key));
    const auto head_key = std::ranges::find(pin->inode_keys, keys::format_head(id), &etcd::KeyValue::key);
    if (head_key != pin->inode_keys.end() && !head.is_synced) {
      state.record = head_key->value;
      state.record_revision = head_key->mod_revision;
    }
    return PinnedInode{track_pin(std::move(state)), std::move(stored.inode)};
  }

  std::optional<PreparedPin> prepare_pin(InodeId new_file_id) override {
    const Registration registration = get_registration();
    const auto handle = std::make_shared<const PinHandle>(registry_, registration, new_file_id);
    PreparedPin prepared{{registration.make_condition()}};
    add_base_pin_writes(*handle, {new_file_id, Head()}, prepared.writes);
    const SpareUploadPin spare =
        has_spare_upload_pin() ? SpareUploadPin() : add_spare_write(registration, prepared.writes);
    prepared.activate = [=, this](const Head& head) {
      keep_spare_upload_pin(spare, head.sequence);
      return track_pin(make_base_state({handle, head.sequence}, new_file_id, head, ""));
    };
    return prepared;
  }

  Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) override {
    BasePinState state = TRY(pin_history_entry(id, TRY(find_history_key(id, sequence, context)), context));
    Inode inode = TRY(read_inode(etcd_, id, state.create_revision, context)).inode;
    inode.head = state.head;
    return PinnedInode{track_pin(std::move(state)), std::move(inode)};
  }

  Result<std::shared_ptr<BasePin>> pin_image_revision(const std::string& root_key, InodeId id, const Head& head,
                                                      const CallContext& context) override {
    return track_pin(TRY(pin_image_entry(root_key, id, head, context)));
  }

  Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                            const CallContext& context) override {
    const BasePinState state = source.get_state();
    if (state.head.revision == revision) {
      const auto pin = TRY(create_pin({BasePinRecord{state.inode_id, state.head}, state.make_conditions()}, context));
      if (pin) return track_pin(make_base_state(*pin, state.inode_id, state.head, state.history_key));
    }
    return make_error(ErrorCode::kConflict, "the source pin of inode {} no longer pins that revision", state.inode_id);
  }

  Result<std::shared_ptr<BasePin>> pin_uncommitted_revision(const RevisionPinRequest& request,
                                                            const CallContext& context) override {
    const BasePinState base = request.base_pin->get_state();
    if (base.head.revision == request.base && have_one_registration(base, request.upload_pins, request.source_pins)) {
      const Head head{request.revision};
      const auto pin = TRY(create_pin(
          {BasePinRecord{base.inode_id, head}, make_pin_conditions(base, request.upload_pins, request.source_pins)},
          context));
      if (pin) return track_pin(make_base_state(*pin, base.inode_id, head, ""));
    }
    return make_error(ErrorCode::kConflict, "the base of inode {} has moved, or a pin is invalid", base.inode_id);
  }

  Status renew_pin(BasePin& pin, const CallContext& context) override {
    return pin.run_update(context, [&] { return renew_locked_pin(pin, context); });
  }

  Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) override {
    if (auto spare = take_spare_upload_pin()) return spare;
    const CreatedPin created = TRY(create_pin({}, context)).value();
    return std::make_shared<UploadPin>(created.create_revision, created.handle);
  }

  Result<CommitResult> commit(const CommitRequest& request, const CallContext& context) override {
    return record_commit(request, TRY(apply_commit(make_commit_environment(), request, context)));
  }

  Result<std::optional<CommitResult>> cancel_commit(const CommitRequest& request, const CallContext& context) override {
    const auto applied = TRY(cancel_pending_commit(make_commit_environment(), request, context));
    return applied.transform([&](const AppliedCommit& commit) { return record_commit(request, commit); });
  }

  Status mark_synced(BasePin& pin, etcd::Sequence sequence, const CallContext& context) override {
    const auto needs_mark = [&](const BasePinState& state) {
      return state.head.sequence == sequence && !state.head.is_synced && !state.history_key.empty();
    };
    if (!needs_mark(pin.get_state())) return {};  // Without waiting for a running commit.
    return pin.run_update(context, [&]() -> Status {
      BasePinState state = pin.get_state();
      if (!needs_mark(state)) return {};
      // The next commit would otherwise take the rewritten head for another host's commit.
      observed_revision_ = TRY(mark_commit_synced(
          etcd_, state.inode_id,
          {.key = state.history_key, .value = state.record, .mod_revision = state.record_revision}, context));
      state.head.is_synced = true;
      pin.set_state(std::move(state));
      return {};
    });
  }

  uint64_t get_format_version() override { return etcd_.get_format_version(); }

  bool is_compaction_pending(InodeId id) override {
    const MutexLock lock(mutex_);
    const auto expiry = pending_compaction_expiries_.find(id);
    return expiry != pending_compaction_expiries_.end() && SteadyClock::now() < expiry->second;
  }

 private:
  Registration get_registration() EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return registration_;
  }

  CommitEnvironment make_commit_environment() { return {etcd_, *registry_, host_, observed_revision_}; }

  CommitResult record_commit(const CommitRequest& request, const AppliedCommit& commit) EXCLUDES(mutex_) {
    if (!commit.replaced || commit.replaced->commit_id.empty()) return commit.result;
    const HistoryEntry& replaced = commit.replaced->entry;
    if (replaced.head.sequence != commit.base.sequence) {
      // Nothing is lost if the bytes are equal, as when two hosts truncate one lock file.
      if (replaced.head.revision == request.revision) return commit.result;
      conflict_count_.Increment();
      spdlog::warn(
          "commit {} to {} (inode {}) was based on {}, and dropped the changes of commit {} by host {}; `sparsefs "
          "restore` can bring that revision back while it is retained",
          commit.result.sequence, quote_name(request.fallback_name.name), commit.result.inode_id, commit.base.sequence,
          replaced.head.sequence, quote_name(replaced.host));
    } else if (replaced.head.revision != commit.base.revision) {
      record_replaced_compaction(request, commit.result.inode_id, replaced.head.revision);
    }
    return commit.result;
  }

  void record_replaced_compaction(const CommitRequest& request, InodeId id, const format::Revision& compacted)
      EXCLUDES(mutex_) {
    const bool is_kept = std::ranges::any_of(
        request.source_pins, [&](const auto& pin) { return pin->get_state().head.revision == compacted; });
    const MutexLock lock(mutex_);
    pending_compaction_expiries_[id] = is_kept ? Deadline() : make_deadline(kPendingCompactionLifetime);
    std::erase_if(pending_compaction_expiries_,
                  [now = SteadyClock::now()](const auto& entry) { return entry.second < now; });
  }

  // A write often follows an open at once, so pin_head() creates an upload pin in its own transaction, which saves the
  // write a round trip. A pin that nobody takes holds back nothing, and is released when it expires.
  void expire_spare_upload_pin() REQUIRES(mutex_) {
    if (SteadyClock::now() >= spare_expiry_) spare_upload_pin_.reset();
  }

  bool has_spare_upload_pin() EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    expire_spare_upload_pin();
    return spare_upload_pin_ != nullptr;
  }

  std::shared_ptr<UploadPin> take_spare_upload_pin() EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    expire_spare_upload_pin();
    return std::move(spare_upload_pin_);
  }

  // Concurrent callers derive the same session ID from `fenced`, so they make one registration between them.
  Status replace_registration(const Registration& fenced, const CallContext& context) EXCLUDES(mutex_) {
    const std::string session_id = std::format("{}-{:x}", process_id_, fenced.create_revision);
    const std::string key = keys::format_host(session_id);
    if (get_registration() != fenced) return {};
    etcd::Transaction transaction{{etcd::require_absent(key)}, {etcd::Put{key, encode_heartbeat(host_)}}};
    const auto stored_host = transaction.add_get({key}, etcd::Branch::kBoth);
    const auto result = TRY(etcd_.execute(transaction, context));
    const MutexLock lock(mutex_);
    if (registration_ != fenced) return {};
    spare_upload_pin_.reset();
    registration_ = {session_id, result.get_keys(stored_host).at(0).create_revision};
    if (fenced.create_revision != 0) {
      get_counter("session_fencings", "Times that this host found its registration and pins removed").Increment();
      spdlog::warn("this host was fenced and has registered again; its earlier pins are invalid");
    }
    return {};
  }

  void add_base_pin_writes(const PinHandle& handle, const BasePinRecord& pin,
                           std::vector<etcd::Operation>& writes) const {
    writes.emplace_back(etcd::Put{keys::format_base_pin(handle.get_pin_id()), encode_base_pin(pin)});
    writes.emplace_back(etcd::Put{keys::format_reader(pin.inode_id, handle.get_pin_id()), encode_host(host_)});
  }

  SpareUploadPin add_spare_write(const Registration& registration, std::vector<etcd::Operation>& writes) {
    const auto handle = std::make_shared<const PinHandle>(registry_, registration, 0);
    writes.emplace_back(etcd::Put{keys::format_upload_pin(handle->get_pin_id())});
    return {handle, make_deadline(kSpareUploadPinLifetime)};
  }

  // `revision` is that of the transaction that wrote `spare`.
  void keep_spare_upload_pin(const SpareUploadPin& spare, etcd::Sequence revision) EXCLUDES(mutex_) {
    if (!spare.handle) return;
    const MutexLock lock(mutex_);
    spare_upload_pin_ = std::make_shared<UploadPin>(revision, spare.handle);
    spare_expiry_ = spare.expiry;
  }

  // Returns nothing if one of the request's conditions failed.
  Result<std::optional<CreatedPin>> create_pin(const PinRequest& request, const CallContext& context) {
    for (;;) {
      const Registration registration = get_registration();
      const auto handle =
          std::make_shared<const PinHandle>(registry_, registration, request.base ? request.base->inode_id : 0);
      const std::string& pin_id = handle->get_pin_id();
      const std::string key = request.base ? keys::format_base_pin(pin_id) : keys::format_upload_pin(pin_id);
      etcd::Transaction transaction{request.conditions};
      if (request.attached_read != nullptr) transaction.on_success = request.attached_read->transaction.on_success;
      const auto stored_pin = transaction.add_get({key}, etcd::Branch::kFailure);
      const auto stored_host =
          transaction.add_get({keys::format_host(registration.session_id)}, etcd::Branch::kFailure);
      std::optional<etcd::ResultHandle> inode_keys;
      if (request.reads_inode) inode_keys = transaction.add_get(make_inode_get(request.base->inode_id));
      transaction.conditions.push_back(registration.make_condition());
      transaction.conditions.push_back(etcd::require_absent(key));
      if (request.base) {
        add_base_pin_writes(*handle, *request.base, transaction.on_success);
      } else {
        transaction.on_success.emplace_back(etcd::Put{key});
      }
      const SpareUploadPin spare =
          request.adds_spare_upload_pin ? add_spare_write(registration, transaction.on_success) : SpareUploadPin();

      const auto result = TRY(etcd_.execute(transaction, context));
      observed_revision_ = result.revision;
      if (result.succeeded) keep_spare_upload_pin(spare, result.revision);
      if (result.succeeded && request.attached_read != nullptr) request.attached_read->result = result;
      if (result.succeeded && inode_keys) return CreatedPin{handle, result.revision, result.get_keys(*inode_keys)};
      if (result.succeeded) return CreatedPin{handle, result.revision};
      if (const etcd::KeyValue* pin = result.find_key(stored_pin)) return CreatedPin{handle, pin->create_revision};
      const etcd::KeyValue* host = result.find_key(stored_host);
      if (host != nullptr && host->create_revision == registration.create_revision) return std::nullopt;
      TRY(replace_registration(registration, context));
    }
  }

  // Reads the whole history only if no pin of this host has the commit. A flush asks for the commit of its own base.
  Result<std::string> find_history_key(InodeId id, etcd::Sequence sequence, const CallContext& context) {
    for (const auto& pin : list_base_pins()) {
      if (auto key = pin->find_history_key(id, sequence)) return *std::move(key);
    }
    for (StoredHistoryEntry& stored : TRY(read_history(etcd_, id, 0, context))) {
      if (stored.entry.head.sequence == sequence) return std::move(stored.key);
    }
    return make_error(ErrorCode::kNotFound, "commit {} is not in the history of inode {}", sequence, id);
  }

  Result<BasePinState> pin_history_entry(InodeId id, const std::string& history_key, const CallContext& context) {
    while (!history_key.empty()) {  // Repeats only if the entry was compacted or removed meanwhile.
      const auto stored = TRY(etcd_.get(history_key, context));
      if (!stored) break;
      const Head head = TRY(decode_commit(*stored)).entry.head;
      const auto pin = TRY(create_pin(
          {BasePinRecord{id, head}, {etcd::require_mod_revision(history_key, stored->mod_revision)}}, context));
      if (pin) return make_base_state(*pin, id, head, history_key);
    }
    return make_error(ErrorCode::kNotFound, "the commit is not in the history of inode {}", id);
  }

  Result<BasePinState> pin_image_entry(const std::string& root_key, InodeId id, const Head& head,
                                       const CallContext& context) {
    const auto stored = TRY(etcd_.get(root_key, context));
    if (stored && TRY(decode_image_root(*stored)).sequence == head.sequence) {
      const auto pin = TRY(
          create_pin({BasePinRecord{id, head}, {etcd::require_mod_revision(root_key, stored->mod_revision)}}, context));
      if (pin) return make_base_state(*pin, id, head, root_key);
    }
    return make_error(ErrorCode::kNotFound, "snapshot {} has been deleted", head.sequence);
  }

  Status renew_locked_pin(BasePin& pin, const CallContext& context) {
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
    } else {  // Such as the head of a new file, which is not in the history. It has no chunk to lose.
      PinRequest request{BasePinRecord{state.inode_id, state.head}};
      // A commit with an unknown outcome could apply twice if its history entry may have been trimmed.
      if (state.pending_commit) {
        request.conditions.push_back(etcd::require_absent(keys::format_trimmed_head(state.pending_commit->inode_id)));
      }
      const auto created = TRY(create_pin(request, context));
      if (created) renewed = make_base_state(*created, state.inode_id, state.head, state.history_key);
    }
    if (!renewed && renewed.error().code != ErrorCode::kNotFound) return std::unexpected(renewed.error());
    // Compaction keeps the sequence, but gives up the chunks of the revision that it replaces.
    if (!renewed || renewed->head.revision != state.head.revision) {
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

  std::shared_ptr<BasePin> track_pin(BasePinState state) EXCLUDES(mutex_) {
    auto pin = std::make_shared<BasePin>(std::move(state));
    const MutexLock lock(mutex_);
    base_pins_.push_back(pin);
    return pin;
  }

  std::vector<std::shared_ptr<BasePin>> list_base_pins() EXCLUDES(mutex_) {
    std::vector<std::shared_ptr<BasePin>> pins;
    const MutexLock lock(mutex_);
    std::erase_if(base_pins_, [](const auto& pin) { return pin.expired(); });
    for (const auto& weak_pin : base_pins_) {
      if (auto pin = weak_pin.lock()) pins.push_back(std::move(pin));
    }
    return pins;
  }

  // Renews the pins that fencing has made invalid, since a reader never would.
  Status renew_invalid_pins(const Registration& registration, const CallContext& context) EXCLUDES(mutex_) {
    for (const auto& pin : list_base_pins()) {
      const BasePinState state = pin->get_state();
      if (state.is_lost || (state.create_revision != 0 && state.handle->get_registration() == registration)) continue;
      // A commit may hold the pin for long, and must not delay the heartbeats. The next one tries again.
      Status status;
      std::ignore = pin->run_update({Deadline::min()}, [&] { return status = renew_locked_pin(*pin, context); });
      if (!has_error_code(status, ErrorCode::kFenced)) TRY(status);
    }
    return {};
  }

  Status send_heartbeat(bool reconciles_pins, const CallContext& context) {
    const Registration registration = get_registration();
    const etcd::Put heartbeat{keys::format_host(registration.session_id), encode_heartbeat(host_)};
    const auto result = TRY(etcd_.execute({{registration.make_condition()}, {heartbeat}}, context));
    observed_revision_ = result.revision;
    if (!result.succeeded) TRY(replace_registration(registration, context));
    TRY(renew_invalid_pins(get_registration(), context));
    TRY(registry_->resolve_pins(etcd_, context));
    return reconciles_pins ? registry_->reconcile_pins(etcd_, registration, context) : Status();
  }

  void run_background_work(const std::stop_token& stop_token) {
    uint64_t heartbeat_count = 0;
    bool was_healthy = true;
    while (sleep_unless_stopped(kUnpinInterval, stop_token)) {
      const CallContext context{make_deadline(kBackgroundTimeout), Priority::kCommit, stop_token};
      if (SteadyClock::now() >= next_heartbeat_) {
        next_heartbeat_ = make_deadline(host_.heartbeat_interval);
        const Status status = send_heartbeat(++heartbeat_count % kHeartbeatsPerReconciliation == 0, context);
        if (!status && was_healthy && !stop_token.stop_requested())
          spdlog::warn("heartbeat failed: {}", status.error().message);
        was_healthy = status.has_value();
      }
      {
        const MutexLock lock(mutex_);
        expire_spare_upload_pin();
      }
      // After a failure the pins stay queued for the next round.
      std::ignore = registry_->delete_released_pins(etcd_, context);
    }
  }

  etcd::KeyValueStore& etcd_;
  const HostInfo host_;
  const std::string process_id_ = generate_random_id();
  std::shared_ptr<PinRegistry> registry_ = std::make_shared<PinRegistry>();
  Deadline next_heartbeat_;  // Only the background thread uses it while that runs.
  prometheus::Counter& conflict_count_;
  std::atomic<etcd::Sequence> observed_revision_ = 0;
  Mutex mutex_;
  Registration registration_ GUARDED_BY(mutex_);
  std::vector<std::weak_ptr<BasePin>> base_pins_ GUARDED_BY(mutex_);
  std::shared_ptr<UploadPin> spare_upload_pin_ GUARDED_BY(mutex_);
  Deadline spare_expiry_ GUARDED_BY(mutex_);
  std::map<InodeId, Deadline> pending_compaction_expiries_ GUARDED_BY(mutex_);
  std::jthread background_thread_;
};

}  // namespace

std::unique_ptr<TransferableSession> create_session(etcd::KeyValueStore& etcd, HostInfo host) {
  return std::make_unique<EtcdSession>(etcd, std::move(host));
}

Result<std::unique_ptr<Session>> start_session(etcd::KeyValueStore& etcd, HostInfo host, const CallContext& context) {
  auto session = create_session(etcd, std::move(host));
  TRY(session->start(context));
  return session;
}

Result<std::vector<HostInfo>> list_inode_hosts(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context,
                                               size_t limit) {
  etcd::Get readers = etcd::make_prefix_get(keys::format_prefix(keys::kReaders, id));
  readers.limit = 2 * limit;  // A host may have several pins.
  readers.oldest_first = true;
  etcd::Transaction read;
  const auto reader_keys = read.add_get(readers);
  const auto result = TRY(etcd.execute(read, context));
  std::set<std::string> values;
  std::vector<HostInfo> hosts;
  for (const etcd::KeyValue& key : result.get_keys(reader_keys)) {
    if (hosts.size() < limit && values.insert(key.value).second) hosts.push_back(TRY(decode_host(key)));
  }
  return hosts;
}

}  // namespace sparsefs::metadata
