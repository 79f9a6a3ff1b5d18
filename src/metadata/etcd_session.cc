#include "metadata/etcd_session.h"

#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "base/metrics.h"
#include "metadata/commit.h"
#include "metadata/keys.h"
#include "metadata/pin_registry.h"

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
  std::vector<etcd::Operation> gets;  // Run in the same transaction, if the first copy of it succeeds.
  bool adds_spare_upload_pin = false;
};

struct CreatedPin {
  std::shared_ptr<const PinHandle> handle;
  etcd::Sequence create_revision = 0;
  std::vector<std::vector<etcd::KeyValue>> results;  // Of `gets`; empty if they did not run.
};

EtcdBasePin::State make_base_state(const CreatedPin& pin, InodeId id, const Head& head) {
  return {.handle = pin.handle, .create_revision = pin.create_revision, .inode_id = id, .head = head};
}

class EtcdSession final : public Session {
 public:
  EtcdSession(etcd::KeyValueStore& etcd, HostInfo host) : etcd_(etcd), host_(std::move(host)) {}

  ~EtcdSession() override {
    if (!background_thread_.joinable()) return;
    background_thread_.request_stop();
    background_thread_.join();
    const auto result =
        delete_registration(etcd_, get_registration().session_id, {}, {make_deadline(kShutdownTimeout)});
    if (!result) spdlog::warn("this host's pins stay until it is fenced: {}", result.error().message);
  }

  Status start(const CallContext& context) {
    TRY(replace_registration({}, context));
    background_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_background_work(stop_token); });
    return {};
  }

  // The pin is unresolved: it needs no condition on the head, so commits of other hosts cannot make it fail.
  Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names,
                               const CallContext& context) override {
    PinRequest request{BasePinRecord{id}, {etcd::require_present(keys::format_head(id))}, {make_inode_get(id)}};
    for (const EntryName& name : expected_names.first(std::min(expected_names.size(), kMaxExpectedNameCount))) {
      request.conditions.push_back({.key = keys::format_entry(name),
                                    .target = etcd::Compare::Target::kValue,
                                    .value = encode_entry({id, false})});
    }
    request.adds_spare_upload_pin = !find_spare_upload_pin(false);
    const auto pin = TRY(create_pin(request, context));
    if (!pin) return make_error(ErrorCode::kStale, "inode {} was removed or renamed, or is not a regular file", id);
    Inode inode = TRY(pin->results.empty() ? read_inode(etcd_, id, pin->create_revision, context)
                                           : decode_inode(id, pin->results.front(), 0))
                      .inode;
    registry_->set_unresolved({pin->handle->get_pin_id(), pin->create_revision, {id, inode.head}});
    return PinnedInode{track_pin(make_base_state(*pin, id, inode.head)), std::move(inode)};
  }

  Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) override {
    EtcdBasePin::State state = TRY(pin_history_entry(id, sequence, context));
    Inode inode = TRY(read_inode(etcd_, id, state.create_revision, context)).inode;
    inode.head = state.head;
    return PinnedInode{track_pin(std::move(state)), std::move(inode)};
  }

  Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                            const CallContext& context) override {
    const EtcdBasePin::State state = static_cast<EtcdBasePin&>(source).get_state();
    if (state.head.revision == revision) {
      const auto pin = TRY(create_pin({BasePinRecord{state.inode_id, state.head}, state.make_conditions()}, context));
      if (pin) return track_pin(make_base_state(*pin, state.inode_id, state.head));
    }
    return make_error(ErrorCode::kConflict, "the source pin of inode {} no longer pins that revision", state.inode_id);
  }

  Status renew_pin(BasePin& pin, const CallContext& context) override {
    auto& base_pin = static_cast<EtcdBasePin&>(pin);
    const std::lock_guard lock(base_pin.update_mutex);
    return renew_locked_pin(base_pin, context);
  }

  Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) override {
    if (auto spare = find_spare_upload_pin(true)) return spare;
    const CreatedPin created = TRY(create_pin({}, context)).value();
    return std::make_shared<EtcdUploadPin>(created.handle, created.create_revision);
  }

  Result<CommitResult> commit(const CommitRequest& request, const CallContext& context) override {
    const CommitResult result = TRY(apply_commit(etcd_, *registry_, host_, request, context));
    if (result.replaced_compaction) record_replaced_compaction(request, result);
    return result;
  }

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

  void record_replaced_compaction(const CommitRequest& request, const CommitResult& result) EXCLUDES(mutex_) {
    const bool is_kept = std::ranges::any_of(request.source_pins, [&](const std::shared_ptr<BasePin>& pin) {
      return static_cast<const EtcdBasePin&>(*pin).get_state().head.revision == result.replaced_compaction;
    });
    const MutexLock lock(mutex_);
    pending_compaction_expiries_[result.inode_id] = is_kept ? Deadline() : make_deadline(kPendingCompactionLifetime);
    std::erase_if(pending_compaction_expiries_,
                  [now = SteadyClock::now()](const auto& entry) { return entry.second < now; });
  }

  // A write often follows an open at once, so pin_head() creates an upload pin in its own transaction, which saves the
  // write a round trip. A pin that nobody takes holds back nothing, and is released when it expires.
  std::shared_ptr<UploadPin> find_spare_upload_pin(bool takes_pin) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    if (SteadyClock::now() >= spare_expiry_) spare_upload_pin_.reset();
    return takes_pin ? std::move(spare_upload_pin_) : spare_upload_pin_;
  }

  // Concurrent callers derive the same session ID from `fenced`, so they make one registration between them.
  Status replace_registration(const Registration& fenced, const CallContext& context) EXCLUDES(mutex_) {
    const std::string session_id = std::format("{}-{:x}", process_id_, fenced.create_revision);
    const std::string key = keys::format_host(session_id);
    if (get_registration() != fenced) return {};
    const auto result = TRY(etcd_.execute(
        {{etcd::require_absent(key)}, {etcd::Put{key, encode_heartbeat(host_)}}, {etcd::Get{key}}}, context));
    const MutexLock lock(mutex_);
    if (registration_ != fenced) return {};
    spare_upload_pin_.reset();
    registration_ = {session_id, result.succeeded ? result.revision : result.results.at(0).at(0).create_revision};
    if (fenced.create_revision != 0) {
      get_counter("session_fencings", "Times that this host found its registration and pins removed").Increment();
      spdlog::warn("this host was fenced and has registered again; its earlier pins are invalid");
    }
    return {};
  }

  // Returns nothing if one of the request's conditions failed.
  Result<std::optional<CreatedPin>> create_pin(const PinRequest& request, const CallContext& context) {
    for (;;) {
      const Registration registration = get_registration();
      const auto handle =
          std::make_shared<const PinHandle>(registry_, registration, request.base ? request.base->inode_id : 0);
      const std::string& pin_id = handle->get_pin_id();
      const std::string key = request.base ? keys::format_base_pin(pin_id) : keys::format_upload_pin(pin_id);
      etcd::Transaction transaction{
          request.conditions, request.gets, {etcd::Get{key}, etcd::Get{keys::format_host(registration.session_id)}}};
      transaction.conditions.push_back(registration.make_condition());
      transaction.conditions.push_back(etcd::require_absent(key));
      transaction.on_success.emplace_back(etcd::Put{key, request.base ? encode_base_pin(*request.base) : ""});
      if (request.base) {
        transaction.on_success.emplace_back(
            etcd::Put{keys::format_reader(request.base->inode_id, pin_id), encode_host(host_)});
      }

      std::shared_ptr<const PinHandle> spare_handle;
      const Deadline spare_expiry = make_deadline(kSpareUploadPinLifetime);
      if (request.adds_spare_upload_pin) {
        spare_handle = std::make_shared<const PinHandle>(registry_, registration, 0);
        transaction.on_success.emplace_back(etcd::Put{keys::format_upload_pin(spare_handle->get_pin_id())});
      }

      auto result = TRY(etcd_.execute(transaction, context));
      if (result.succeeded && spare_handle) {
        const MutexLock lock(mutex_);
        spare_upload_pin_ = std::make_shared<EtcdUploadPin>(spare_handle, result.revision);
        spare_expiry_ = spare_expiry;
      }
      if (result.succeeded) return CreatedPin{handle, result.revision, std::move(result.results)};
      if (const auto& pins = result.results.at(0); !pins.empty())
        return CreatedPin{handle, pins.front().create_revision};
      const auto& hosts = result.results.at(1);
      if (!hosts.empty() && hosts.front().create_revision == registration.create_revision) return std::nullopt;
      TRY(replace_registration(registration, context));
    }
  }

  Result<EtcdBasePin::State> pin_history_entry(InodeId id, etcd::Sequence sequence, const CallContext& context) {
    for (;;) {  // Repeats only if the entry was compacted or removed meanwhile.
      const StoredHistory history = TRY(read_history(etcd_, id, context));
      const auto stored = std::ranges::find(
          history.entries, sequence, [](const StoredHistoryEntry& candidate) { return candidate.entry.head.sequence; });
      if (stored == history.entries.end()) {
        return make_error(ErrorCode::kNotFound, "commit {} is not in the history of inode {}", sequence, id);
      }
      const auto pin = TRY(create_pin(
          {BasePinRecord{id, stored->entry.head}, {etcd::require_mod_revision(stored->key, stored->mod_revision)}},
          context));
      if (pin) return make_base_state(*pin, id, stored->entry.head);
    }
  }

  Status renew_locked_pin(EtcdBasePin& pin, const CallContext& context) {
    EtcdBasePin::State state = pin.get_state();
    if (state.create_revision != 0 &&
        TRY(etcd_.execute({{state.handle->get_registration().make_condition()}}, context)).succeeded) {
      return {};
    }
    Result<EtcdBasePin::State> renewed = make_error(ErrorCode::kNotFound, "the history was trimmed");
    if (state.head.revision.root) {
      renewed = pin_history_entry(state.inode_id, state.head.sequence, context);
    } else {  // Such as the head of a new file, which is not in the history. It has no chunk to lose.
      PinRequest request{BasePinRecord{state.inode_id, state.head}};
      // A commit with an unknown outcome could apply twice if its history entry may have been trimmed.
      if (state.last_attempt_id != state.last_commit_id) {
        request.conditions.push_back(etcd::require_absent(keys::format_trimmed_head(state.last_target_id)));
      }
      const auto created = TRY(create_pin(request, context));
      if (created) renewed = make_base_state(*created, state.inode_id, state.head);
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
    state.last_commit_revision = 0;
    state.is_lost = false;
    pin.set_state(std::move(state));
    return {};
  }

  std::shared_ptr<EtcdBasePin> track_pin(EtcdBasePin::State state) EXCLUDES(mutex_) {
    auto pin = std::make_shared<EtcdBasePin>(std::move(state));
    const MutexLock lock(mutex_);
    base_pins_.push_back(pin);
    return pin;
  }

  // Renews the pins that fencing has made invalid, since a reader never would.
  Status renew_invalid_pins(const Registration& registration, const CallContext& context) EXCLUDES(mutex_) {
    std::vector<std::weak_ptr<EtcdBasePin>> pins;
    {
      const MutexLock lock(mutex_);
      std::erase_if(base_pins_, [](const auto& pin) { return pin.expired(); });
      pins = base_pins_;
    }
    for (const auto& weak_pin : pins) {
      const auto pin = weak_pin.lock();
      if (!pin) continue;
      const EtcdBasePin::State state = pin->get_state();
      if (state.is_lost || (state.create_revision != 0 && state.handle->get_registration() == registration)) continue;
      const std::unique_lock lock(pin->update_mutex, std::try_to_lock);
      if (!lock) continue;
      const Status status = renew_locked_pin(*pin, context);
      if (!has_error_code(status, ErrorCode::kFenced)) TRY(status);
    }
    return {};
  }

  Status send_heartbeat(bool reconciles_pins, const CallContext& context) {
    const Registration registration = get_registration();
    const etcd::Put heartbeat{keys::format_host(registration.session_id), encode_heartbeat(host_)};
    if (!TRY(etcd_.execute({{registration.make_condition()}, {heartbeat}}, context)).succeeded) {
      TRY(replace_registration(registration, context));
    }
    TRY(renew_invalid_pins(get_registration(), context));
    TRY(registry_->resolve_pins(etcd_, context));
    return reconciles_pins ? registry_->reconcile_pins(etcd_, registration, context) : Status();
  }

  void run_background_work(const std::stop_token& stop_token) {
    Deadline next_heartbeat = make_deadline(host_.heartbeat_interval);
    uint64_t heartbeat_count = 0;
    bool was_healthy = true;
    while (sleep_unless_stopped(kUnpinInterval, stop_token)) {
      const CallContext context{make_deadline(kBackgroundTimeout), Priority::kCommit, stop_token};
      if (SteadyClock::now() >= next_heartbeat) {
        next_heartbeat = make_deadline(host_.heartbeat_interval);
        const Status status = send_heartbeat(++heartbeat_count % kHeartbeatsPerReconciliation == 0, context);
        if (!status && was_healthy && !stop_token.stop_requested())
          spdlog::warn("heartbeat failed: {}", status.error().message);
        was_healthy = status.has_value();
      }
      find_spare_upload_pin(false);
      // After a failure the pins stay queued for the next round.
      std::ignore = registry_->delete_released_pins(etcd_, context);
    }
  }

  etcd::KeyValueStore& etcd_;
  const HostInfo host_;
  const std::string process_id_ = generate_random_id();
  const std::shared_ptr<PinRegistry> registry_ = std::make_shared<PinRegistry>();
  Mutex mutex_;
  Registration registration_ GUARDED_BY(mutex_);
  std::vector<std::weak_ptr<EtcdBasePin>> base_pins_ GUARDED_BY(mutex_);
  std::shared_ptr<UploadPin> spare_upload_pin_ GUARDED_BY(mutex_);
  Deadline spare_expiry_ GUARDED_BY(mutex_);
  std::map<InodeId, Deadline> pending_compaction_expiries_ GUARDED_BY(mutex_);
  std::jthread background_thread_;
};

}  // namespace

Result<std::unique_ptr<Session>> start_session(etcd::KeyValueStore& etcd, HostInfo host, const CallContext& context) {
  auto session = std::make_unique<EtcdSession>(etcd, std::move(host));
  TRY(session->start(context));
  return session;
}

Result<std::vector<HostInfo>> list_inode_hosts(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context,
                                               size_t limit) {
  etcd::Get readers = etcd::make_prefix_get(keys::format_prefix(keys::kReaders, id));
  readers.limit = 2 * limit;  // A host may have several pins.
  readers.oldest_first = true;
  const auto result = TRY(etcd.execute({.on_success = {readers}}, context));
  std::set<std::string> values;
  std::vector<HostInfo> hosts;
  for (const etcd::KeyValue& key : result.results.at(0)) {
    if (hosts.size() < limit && values.insert(key.value).second) hosts.push_back(TRY(decode_host(key)));
  }
  return hosts;
}

}  // namespace sparsefs::metadata
