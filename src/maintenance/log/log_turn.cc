#include "maintenance/log/log_turn.h"

#include "base/hash.h"
#include "base/word_reader.h"

namespace sparsefs::maintenance {
namespace {

// The value of a key is the factor of its duration, a space, and the ID of its holder.
constexpr const char* kTurnPrefix = "sparsefs-log-turn/";
constexpr uint32_t kMaxDurationFactor = 8;

uint32_t decode_duration_factor(std::string_view value) {
  return std::clamp(parse_integer<uint32_t>(value.substr(0, value.find(' '))).value_or(1), 1U, kMaxDurationFactor);
}

}  // namespace

LogTurn::LogTurn(etcd::KeyValueStore& etcd, std::string_view task, Duration min_duration)
    : etcd_(etcd),
      key_(kTurnPrefix + std::string(task)),
      min_duration_(min_duration),
      holder_id_(generate_random_id()) {}

Result<bool> LogTurn::try_take(const CallContext& context) {
  const std::optional<etcd::KeyValue> stored = TRY(etcd_.get(key_, context));
  return try_take(stored ? &*stored : nullptr, context);
}

Result<bool> LogTurn::try_take(const etcd::KeyValue* stored, const CallContext& context) {
  uint32_t factor = 1;
  // The key is still this object's if its release has failed.
  if (stored != nullptr && stored->value != value_) {
    const SteadyClock::time_point now = SteadyClock::now();
    if (std::exchange(observed_revision_, stored->mod_revision) != stored->mod_revision) observation_time_ = now;
    factor = decode_duration_factor(stored->value);
    if (now < observation_time_ + factor * min_duration_) return false;
    factor = std::min(2 * factor, kMaxDurationFactor);
  }
  value_ = std::format("{} {}", factor, holder_id_);
  etcd::Transaction write{
      .conditions = {etcd::require_mod_revision(key_, stored != nullptr ? stored->mod_revision : 0)},
      .on_success = {etcd::Put{key_, value_}},
      .ignores_quota = true};
  const auto current = write.add_get({key_}, etcd::Branch::kFailure);
  const etcd::TransactionResult result = TRY(etcd_.execute(write, context));
  renewal_time_ = make_deadline(min_duration_ / 4);
  return result.succeeded || (result.find_key(current) != nullptr && result.find_key(current)->value == value_);
}

void LogTurn::renew_if_due() {
  if (SteadyClock::now() < renewal_time_) return;
  execute_as_holder(etcd::Put{key_, value_});
  renewal_time_ = make_deadline(min_duration_ / 4);
}

void LogTurn::release_key() { execute_as_holder(etcd::Delete{key_}); }

// After a failure the turn expires. The timeout is its own, since that of the task may have passed.
void LogTurn::execute_as_holder(etcd::Operation operation) {
  constexpr Duration kTimeout = std::chrono::seconds(1);
  std::ignore = etcd_.execute({.conditions = {{.key = key_, .target = etcd::Compare::Target::kValue, .value = value_}},
                               .on_success = {std::move(operation)},
                               .ignores_quota = true},
                              {make_deadline(kTimeout), Priority::kCommit});
}

}  // namespace sparsefs::maintenance
