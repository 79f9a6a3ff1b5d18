#include "metadata/session/etcd_session.h"

#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "base/context_factory.h"
#include "base/reserved_thread.h"
#include "metadata/history/synced_mark.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "metadata/session/base_pin_table.h"
#include "metadata/session/replaced_head_monitor.h"
#include "metadata/session/transferable_session.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kUnpinInterval{50};
constexpr Duration kBackgroundTimeout{30000};
constexpr Duration kShutdownTimeout{2000};
constexpr uint64_t kHeartbeatsPerReconciliation = 12;

// Joins the parts of a session, and runs its heartbeats and unpinning in the background.
class EtcdSession final : public TransferableSession {
 public:
  EtcdSession(etcd::KeyValueStore& etcd, HostInfo host) : etcd_(etcd), registrar_(etcd, std::move(host)) {}

  ~EtcdSession() override {
    if (!stop_background_work()) return;
    const auto result =
        delete_registration(etcd_, registrar_.get_registration().session_id, {}, {make_deadline(kShutdownTimeout)});
    if (!result) spdlog::warn("this host's pins stay until it is fenced: {}", result.error().message);
  }

  Status start(const CallContext& context) override {
    TRY(registrar_.replace_registration({}, context));
    next_heartbeat_ = make_deadline(registrar_.get_host().heartbeat_interval);
    resume();
    return {};
  }

  Status refresh_registration(const CallContext& context) override {
    TRY(registrar_.send_heartbeat(context));
    return update_pins(/*reconciles_pins=*/false, context);
  }

  Status check_upload_location(const CallContext& context) override {
    pin_writer_.take_spare_upload_pin();  // It has no chunks.
    const auto& verify_location = registrar_.get_host().verify_store_location;
    if (!verify_location || !pin_writer_.get_registry()->has_upload_pin()) return {};
    const auto sequence = verify_location(UINT64_MAX, context);
    if (sequence) return {};
    return make_error(sequence.error().code, "cannot verify the S3 prefix that has the uploads of unsynced writes: {}",
                      sequence.error().message);
  }

  SessionState suspend() override {
    stop_background_work();
    return {registrar_.get_registration(), pin_writer_.get_registry(), base_pins_.list_base_pins(),
            registrar_.get_observed_revision()};
  }

  Status adopt_state(const SessionState& state, const CallContext& context) override {
    if (!TRY(etcd_.execute({{state.registration.make_condition()}}, context)).succeeded) {
      return make_error(ErrorCode::kFenced, "the running mount is not registered in the configured cluster");
    }
    registrar_.adopt_registration(state.registration);
    registrar_.set_observed_revision(state.observed_revision);
    pin_writer_.adopt_registry(state.registry);
    base_pins_.adopt_base_pins(state.base_pins);
    return {};
  }

  Status check_adopted_uploads() override {
    if (!registrar_.get_host().has_pending_store_move || !pin_writer_.get_registry()->has_upload_pin()) return {};
    return make_error(ErrorCode::kConflict,
                      "s3.prefix refuses puts, so it may be a copy that lacks the uploads of unsynced writes");
  }

  void resume() override {
    heartbeat_thread_.start_task(std::bind_front(&EtcdSession::run_heartbeats, this));
    pin_thread_.start_task(std::bind_front(&EtcdSession::run_pin_updates, this));
  }

  Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names,
                               const CallContext& context) override {
    return base_pins_.pin_head(id, expected_names, nullptr, context);
  }

  Result<PinnedInode> pin_head_and_read(InodeId id, std::span<const EntryName> expected_names, AttachedRead& read,
                                        const CallContext& context) override {
    return base_pins_.pin_head(id, expected_names, &read, context);
  }

  std::optional<PreparedPin> prepare_pin(InodeId new_file_id) override { return base_pins_.prepare_pin(new_file_id); }

  Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) override {
    Result<PinnedInode> entry = base_pins_.pin_history(id, sequence, context);
    if (!has_error_code(entry, ErrorCode::kNotFound)) return entry;
    // The empty head of a new file has no entry.
    PinnedInode head = TRY(pin_head(id, {}, context));
    return head.inode.head.sequence == sequence ? head : entry;
  }

  Result<std::shared_ptr<BasePin>> pin_image_revision(const std::string& root_key, InodeId id, const Head& head,
                                                      const CallContext& context) override {
    return base_pins_.pin_image_revision(root_key, id, head, context);
  }

  Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                            const CallContext& context) override {
    return base_pins_.copy_pin(source, revision, context);
  }

  Result<std::shared_ptr<BasePin>> pin_uncommitted_revision(const RevisionPinRequest& request,
                                                            const CallContext& context) override {
    return base_pins_.pin_uncommitted_revision(request, context);
  }

  Status renew_pin(BasePin& pin, const CallContext& context) override { return base_pins_.renew_pin(pin, context); }

  Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) override {
    return pin_writer_.create_upload_pin(context);
  }

  Result<CommitResult> commit(const CommitRequest& request, const CallContext& context) override {
    return record_commit(request, TRY(apply_commit(make_commit_environment(), request, context)));
  }

  Result<std::optional<CommitResult>> cancel_commit(const CommitRequest& request, const CallContext& context) override {
    const auto applied = TRY(cancel_pending_commit(make_commit_environment(), request, context));
    return applied.transform([&](const AppliedCommit& commit) { return record_commit(request, commit); });
  }

  Status check_no_rollback(BasePin& pin, const CallContext& context) override {
    const BasePinState state = pin.get_state();
    return etcd_.check_no_rollback(std::max(state.create_revision, state.head.sequence), context);
  }

  Status mark_synced(BasePin& pin, etcd::Sequence sequence, const CallContext& context) override {
    const auto needs_mark = [&](const BasePinState& state) {
      return state.head.sequence == sequence && !state.head.is_synced && !state.history_key.empty();
    };
    bool has_entry = true;
    const auto store_mark = [&]() -> Status {
      BasePinState state = pin.get_state();
      if (!needs_mark(state)) return {};
      const SyncedMark mark = TRY(mark_commit_synced(
          etcd_, state.inode_id,
          {.key = state.history_key, .value = state.record, .mod_revision = state.record_revision}, context));
      // The next commit would otherwise take the rewritten head for another host's commit.
      registrar_.set_observed_revision(mark.revision);
      has_entry = mark.has_entry;
      state.head.is_synced = true;
      pin.set_state(std::move(state));
      return {};
    };
    if (needs_mark(pin.get_state())) TRY(pin.run_update(context, store_mark));  // It waits for a running commit.
    // No heartbeat may have noticed a metadata restore yet.
    if (Status status = has_entry ? Status() : renew_pin(pin, context); !has_error_code(status, ErrorCode::kFenced))
      TRY(status);
    const BasePinState state = pin.get_state();
    if (state.history_key.empty()) return confirm_creation(state, context);
    if (!state.is_lost) return {};
    return check_commit_not_undone(etcd_, state.inode_id, state.head, context);
  }

  uint64_t get_format_version() override { return etcd_.get_format_version(); }

  bool is_compaction_pending(InodeId id) override { return replaced_heads_.is_compaction_pending(id); }

 private:
  // No commit covers an empty file, whose creation may have failed to be confirmed, or still wait on another host.
  Status confirm_creation(const BasePinState& state, const CallContext& context) {
    if (state.head.sequence <= confirmed_sequence_) return {};
    confirmed_sequence_ = TRY(confirm_updates(etcd_, context));
    return {};
  }

  CommitEnvironment make_commit_environment() {
    return {etcd_, pin_writer_, *pin_writer_.get_registry(), registrar_.get_host(), registrar_.get_observed_revision()};
  }

  CommitResult record_commit(const CommitRequest& request, const AppliedCommit& commit) {
    replaced_heads_.record_commit(request, commit);
    return commit.result;
  }

  // Returns false if it was not running.
  bool stop_background_work() {
    heartbeat_thread_.stop_task();
    return pin_thread_.stop_task();
  }

  Status update_pins(bool reconciles_pins, const CallContext& context) {
    const Registration registration = registrar_.get_registration();
    PinRegistry& registry = *pin_writer_.get_registry();
    TRY(base_pins_.renew_invalid_pins(registration, context));
    TRY(registry.resolve_pins(etcd_, context));
    return reconciles_pins ? registry.reconcile_pins(etcd_, registration, context) : Status();
  }

  // This thread does nothing else, so that no backlog can get the host fenced. After a handover a heartbeat is due at
  // once, since the registration still has the old settings.
  void run_heartbeats(const std::stop_token& stop_token) {
    for (bool was_healthy = true;
         sleep_unless_stopped(std::max(next_heartbeat_, SteadyClock::now()) - SteadyClock::now(), stop_token);) {
      next_heartbeat_ = make_deadline(registrar_.get_host().heartbeat_interval);
      const Status status =
          registrar_.send_heartbeat({make_deadline(kBackgroundTimeout), Priority::kCommit, stop_token});
      if (!status && was_healthy && !stop_token.stop_requested())
        spdlog::warn("heartbeat failed: {}", status.error().message);
      was_healthy = status.has_value();
      if (status) is_pin_update_due_ = true;
    }
  }

  void run_pin_updates(const std::stop_token& stop_token) {
    const ContextFactory contexts(kBackgroundTimeout, Priority::kCommit, stop_token);
    uint64_t update_count = 0;
    bool was_healthy = true;
    do {
      if (is_pin_update_due_.exchange(false)) {
        const Status status = update_pins(++update_count % kHeartbeatsPerReconciliation == 0, contexts.make_context());
        if (!status && was_healthy && !stop_token.stop_requested())
          spdlog::warn("cannot update this host's pins: {}", status.error().message);
        was_healthy = status.has_value();
      }
      pin_writer_.release_expired_spare();
      // After a failure the pins stay queued for the next round.
      std::ignore = pin_writer_.get_registry()->delete_released_pins(etcd_, contexts.make_context());
    } while (sleep_unless_stopped(kUnpinInterval, stop_token));
  }

  etcd::KeyValueStore& etcd_;
  HostRegistrar registrar_;
  PinWriter pin_writer_{etcd_, registrar_};
  BasePinTable base_pins_{etcd_, pin_writer_};
  ReplacedHeadMonitor replaced_heads_;
  Deadline next_heartbeat_;                             // Only the heartbeat thread uses it while that runs.
  std::atomic<etcd::Sequence> confirmed_sequence_ = 0;  // The metadata log has at least the updates up to it.
  std::atomic<bool> is_pin_update_due_ = false;         // After each heartbeat.
  ReservedThread heartbeat_thread_;
  ReservedThread pin_thread_;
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
