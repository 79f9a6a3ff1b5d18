#include "metadata/space_request.h"

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

constexpr const char* kAccepted = "accepted";
constexpr Duration kPollInterval{200};

}  // namespace

Result<bool> request_space(etcd::KeyValueStore& etcd, Duration acceptance_timeout, const CallContext& context) {
  std::optional<etcd::Sequence> request;  // The creation of a key that was not accepted before this call.
  Deadline acceptance_deadline = make_deadline(acceptance_timeout);
  // A pause of this process must not end the wait without another read.
  Deadline poll_time;
  do {
    poll_time = SteadyClock::now();
    etcd::Transaction transaction{{etcd::require_absent(keys::kSpaceRequest)}};
    if (!request) transaction.on_success = {etcd::Put{keys::kSpaceRequest}};
    const auto stored = transaction.add_get({keys::kSpaceRequest}, etcd::Branch::kBoth);
    const auto result = TRY(etcd.execute(transaction, context));
    const etcd::KeyValue* key = result.find_key(stored);
    if (key == nullptr || request.value_or(key->create_revision) != key->create_revision) return true;
    if (key->value == kAccepted) {
      acceptance_deadline = make_deadline(acceptance_timeout);
    } else {
      request = key->create_revision;
    }
  } while (poll_time < acceptance_deadline && sleep_unless_stopped(kPollInterval, context.stop_token) &&
           !context.is_expired());
  return false;
}

Result<std::optional<etcd::Sequence>> accept_space_request(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (!TRY(etcd.get(keys::kSpaceRequest, context))) return std::nullopt;
  const auto result = TRY(etcd.execute(
      {{etcd::require_present(keys::kSpaceRequest)}, {etcd::Put{keys::kSpaceRequest, kAccepted}}}, context));
  return result.succeeded ? std::optional(result.revision) : std::nullopt;
}

Status finish_space_request(etcd::KeyValueStore& etcd, etcd::Sequence acceptance, const CallContext& context) {
  const etcd::Compare is_same_request{.key = keys::kSpaceRequest,
                                      .target = etcd::Compare::Target::kCreateRevision,
                                      .comparison = etcd::Compare::Operator::kLess,
                                      .revision = acceptance};
  TRY(etcd.execute({{is_same_request}, {etcd::Delete{keys::kSpaceRequest}}}, context));
  return {};
}

}  // namespace sparsefs::metadata
