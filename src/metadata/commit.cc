#include "metadata/commit.h"

#include <sys/stat.h>

#include "metadata/keys.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

// A commit deletes this many upload pins itself; any others are released in the background.
constexpr size_t kMaxDroppedPinCount = 100;

// Where one attempt sends the commit. Once one of its conditions is false it stays false, so a delayed copy of an
// attempt that failed can never apply.
struct CommitTarget {
  InodeId inode_id = 0;
  bool becomes_head = true;
  std::vector<etcd::Compare> conditions;
};

class Committer {
 public:
  Committer(etcd::KeyValueStore& etcd, PinRegistry& registry, const HostInfo& host, const CommitRequest& request,
            const CallContext& context)
      : etcd_(etcd),
        registry_(registry),
        host_(host),
        request_(request),
        context_(context),
        pin_(static_cast<EtcdBasePin&>(*request.base_pin)),
        base_(pin_.get_state()) {}

  Result<CommitResult> commit() {
    if (base_.last_commit_id == request_.commit_id) return base_.last_commit;
    // The usual commit needs no read: it goes to the pinned inode, whatever its head is.
    bool needs_read =
        request_.only_if_base_is_head || !are_pins_of_one_registration() || base_.last_attempt_id == request_.commit_id;
    for (net::Backoff backoff;; needs_read = true) {
      Result<CommitTarget> target = CommitTarget{base_.inode_id};
      if (needs_read) {
        target = choose_target();
        // Checked second: if an earlier copy applies at all once there is no target, it has applied by now.
        if (const auto earlier_result = TRY(check_outcome())) return *earlier_result;
      }
      if (!has_error_code(target, ErrorCode::kConflict)) {
        if (const auto result = TRY(send_commit(TRY(std::move(target))))) return *result;
      }
      if (needs_read && !backoff.wait(context_)) {
        return make_error(ErrorCode::kUnavailable, "timeout in a commit to inode {}", base_.inode_id);
      }
    }
  }

 private:
  const EtcdUploadPin& get_upload_pin(size_t index) const {
    return static_cast<const EtcdUploadPin&>(*request_.upload_pins[index]);
  }
  size_t get_dropped_pin_count() const { return std::min(request_.upload_pins.size(), kMaxDroppedPinCount); }

  // If so, the condition on that registration covers any number of pins.
  bool are_pins_of_one_registration() const {
    const Registration& registration = base_.handle->get_registration();
    for (size_t index = 0; index < request_.upload_pins.size(); ++index) {
      if (get_upload_pin(index).handle->get_registration() != registration) return false;
    }
    return std::ranges::all_of(request_.source_pins, [&](const std::shared_ptr<BasePin>& pin) {
      const EtcdBasePin::State source = static_cast<const EtcdBasePin&>(*pin).get_state();
      return source.create_revision != 0 && source.handle->get_registration() == registration;
    });
  }

  std::vector<etcd::Compare> make_pin_conditions() const {
    std::vector<etcd::Compare> conditions = base_.make_conditions();
    for (size_t index = 0; index < get_dropped_pin_count(); ++index) {
      conditions.push_back(get_upload_pin(index).make_condition());
    }
    return conditions;
  }

  Result<CommitTarget> choose_target() {
    const std::string head_key = keys::format_head(base_.inode_id);
    const std::string entry_key = keys::format_entry(request_.fallback_name);
    const auto result = TRY(etcd_.execute({.on_success = {etcd::Get{head_key}, etcd::Get{entry_key}}}, context_));
    if (const auto& heads = result.results.at(0); !heads.empty()) {
      if (!request_.only_if_base_is_head) return CommitTarget{base_.inode_id};
      if (TRY(decode_commit(heads.front())).entry.head.sequence != base_.head.sequence) {
        return CommitTarget{base_.inode_id, false};
      }
      return CommitTarget{base_.inode_id, true, {etcd::require_mod_revision(head_key, heads.front().mod_revision)}};
    }
    if (const auto& entries = result.results.at(1); !entries.empty()) {
      const InodeId id = TRY(decode_entry(entries.front())).id;
      if (S_ISREG(TRY(read_inode(etcd_, id, result.revision, context_)).inode.mode)) {
        return CommitTarget{
            id, !request_.only_if_base_is_head, {etcd::require_mod_revision(entry_key, entries.front().mod_revision)}};
      }
    }
    return make_error(ErrorCode::kStale, "inode {} was removed, and no regular file has the name {}", base_.inode_id,
                      quote_name(request_.fallback_name.name));
  }

  // Returns the result if an earlier copy of this commit applied, and fails with kFenced if none ever can.
  Result<std::optional<CommitResult>> check_outcome() {
    const std::string& pin_id = base_.handle->get_pin_id();
    // Fencing deletes the pin's record of the commit, but not the history entry.
    const etcd::Get history_get{keys::format_history_entry(base_.last_target_id, request_.commit_id)};
    const auto result = TRY(etcd_.execute(
        {make_pin_conditions(), {history_get}, {history_get, etcd::Get{keys::format_last_commit(pin_id)}}}, context_));
    if (!result.succeeded && !result.results.at(1).empty()) {
      const CommitRecord record = TRY(decode_commit(result.results[1].front()));
      if (record.commit_id == request_.commit_id) return advance_pin(record, true);
    }
    if (!result.results.at(0).empty()) return advance_pin(TRY(decode_commit(result.results[0].front())), false);
    if (result.succeeded && are_pins_of_one_registration()) return std::nullopt;
    return make_error(ErrorCode::kFenced, "a pin of the commit to inode {} is no longer valid", base_.inode_id);
  }

  Result<std::optional<CommitResult>> send_commit(const CommitTarget& target) {
    const std::string& pin_id = base_.handle->get_pin_id();
    const InodeId id = target.inode_id;
    const Timestamp now = get_wall_time();
    CommitRecord record{id,
                        request_.commit_id,
                        {.head = {request_.revision},
                         .base_sequence = base_.head.sequence,
                         .was_head = target.becomes_head,
                         .host = host_.name,
                         .time = now}};
    const std::string value = encode_commit(record);

    etcd::Transaction transaction{make_pin_conditions(),
                                  {etcd::Put{keys::format_history_entry(id, request_.commit_id), value},
                                   etcd::Put{keys::format_last_commit(pin_id), value},
                                   etcd::Put{keys::format_base_pin(pin_id), encode_base_pin({id, record.entry.head})}}};
    std::ranges::copy(target.conditions, std::back_inserter(transaction.conditions));
    transaction.conditions.push_back(etcd::require_present(keys::format_head(id)));
    transaction.conditions.push_back(etcd::require_absent(keys::format_history_entry(id, request_.commit_id)));
    std::vector<etcd::Operation>& writes = transaction.on_success;
    if (target.becomes_head) {
      writes.emplace(writes.begin(), etcd::Get{keys::format_head(id)});
      writes.emplace_back(etcd::Put{keys::format_head(id), value});
      writes.emplace_back(make_mtime_put(id, request_.mtime, now));
    }
    if (id != base_.inode_id) {
      writes.emplace_back(etcd::Delete{keys::format_reader(base_.inode_id, pin_id)});
      writes.emplace_back(etcd::Put{keys::format_reader(id, pin_id), encode_host(host_)});
    }
    for (size_t index = 0; index < get_dropped_pin_count(); ++index) {
      writes.emplace_back(etcd::Delete{keys::format_upload_pin(get_upload_pin(index).handle->get_pin_id())});
    }

    base_.last_attempt_id = request_.commit_id;
    base_.last_target_id = id;
    pin_.set_state(base_);
    const auto result = TRY(etcd_.execute(transaction, context_));
    if (!result.succeeded) return std::nullopt;
    record.entry.head.sequence = result.revision;
    const auto replaced_compaction = find_compacted_base(result.results.at(0));
    CommitResult commit_result = advance_pin(record, true);
    commit_result.replaced_compaction = replaced_compaction;
    return commit_result;
  }

  std::optional<format::Revision> find_compacted_base(const std::vector<etcd::KeyValue>& replaced_heads) const {
    if (replaced_heads.empty()) return std::nullopt;
    const Head head = decode_commit(replaced_heads.front()).value_or(CommitRecord()).entry.head;
    if (head.sequence != base_.head.sequence || head.revision == base_.head.revision) return std::nullopt;
    return head.revision;
  }

  // Unless `is_pin_valid`, the pin does not cover the new revision until it is renewed.
  CommitResult advance_pin(const CommitRecord& record, bool is_pin_valid) {
    base_.inode_id = record.inode_id;
    base_.head = record.entry.head;
    base_.last_commit_id = record.commit_id;
    base_.last_commit = {record.inode_id, record.entry.head.sequence, record.entry.was_head};
    base_.last_commit_revision = record.entry.head.sequence;
    if (is_pin_valid) {
      registry_.set_inode(base_.handle->get_pin_id(), record.inode_id);
      for (size_t index = 0; index < get_dropped_pin_count(); ++index) {
        registry_.forget_pin(get_upload_pin(index).handle->get_pin_id());
      }
    } else {
      base_.create_revision = 0;
      base_.is_lost = false;
    }
    pin_.set_state(base_);
    return base_.last_commit;
  }

  etcd::KeyValueStore& etcd_;
  PinRegistry& registry_;
  const HostInfo& host_;
  const CommitRequest& request_;
  const CallContext& context_;
  EtcdBasePin& pin_;
  EtcdBasePin::State base_;
};

}  // namespace

Result<CommitResult> apply_commit(etcd::KeyValueStore& etcd, PinRegistry& registry, const HostInfo& host,
                                  const CommitRequest& request, const CallContext& context) {
  CHECK(!request.commit_id.empty() && request.base_pin != nullptr);
  const std::lock_guard lock(static_cast<EtcdBasePin&>(*request.base_pin).update_mutex);
  return Committer(etcd, registry, host, request, context).commit();
}

}  // namespace sparsefs::metadata
