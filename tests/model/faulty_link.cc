#include "model/faulty_link.h"

#include "metadata/keys.h"
#include "model/suspended_call.h"

namespace sparsefs::model {
namespace {

bool is_commit_transaction(const etcd::Transaction& transaction) {
  return std::ranges::any_of(transaction.on_success, [](const etcd::Operation& operation) {
    const auto* put = std::get_if<etcd::Put>(&operation);
    return put != nullptr && put->key.starts_with(metadata::keys::kHistories);
  });
}

std::unexpected<Error> make_injected_error() { return make_error(ErrorCode::kUnavailable, "injected fault"); }

}  // namespace

Result<etcd::TransactionResult> FaultyLink::execute(const etcd::Transaction& transaction, const CallContext& context) {
  TRY(metadata::check_context({Deadline::max(), context.priority, context.stop_token}, "sending a transaction"));
  SuspendedCall::pass_point(SuspensionPoint::kBeforeRequest);
  const bool is_commit = is_commit_transaction(transaction);
  const Fault fault = draw_metadata_fault(is_commit);
  const auto apply = [&cluster = cluster_, transaction] { std::ignore = cluster.execute(transaction, {}); };
  if (fault == Fault::kDelayed || fault == Fault::kDuplicated) delay_request({apply, is_commit});
  if (fault == Fault::kReplyLost || fault == Fault::kResent) apply();
  Result<etcd::TransactionResult> result = make_injected_error();
  if (fault == Fault::kNone || fault == Fault::kResent || fault == Fault::kDuplicated) {
    result = cluster_.execute(transaction, {});
  }
  if (result) result->was_resent = fault != Fault::kNone;
  SuspendedCall::pass_point(SuspensionPoint::kAfterRequest);
  return result;
}

Status FaultyLink::check_sequence(etcd::Sequence sequence, const CallContext& context) {
  return cluster_.check_sequence(sequence, context);
}

Status FaultyLink::put(format::UploadId upload_id, const format::VerifiedBlocks& chunk, const CallContext&) {
  SuspendedCall::pass_point(SuspensionPoint::kBeforeRequest);
  const Fault fault = draw_store_fault();
  if (fault == Fault::kNoSpace) return make_error(ErrorCode::kNoSpace, "injected full store");
  const auto apply = [&cluster = cluster_, upload_id, chunk] { cluster.get_store().add_chunk(chunk, upload_id); };
  if (fault == Fault::kDelayed) delay_request({apply});
  if (fault == Fault::kNone || fault == Fault::kReplyLost) apply();
  SuspendedCall::pass_point(SuspensionPoint::kAfterRequest);
  return fault == Fault::kNone ? Status() : make_injected_error();
}

Result<format::VerifiedBlocks> FaultyLink::get(const format::ChunkRef& chunk, ByteRange range,
                                               const CallContext& context) {
  const Fault fault = has_reliable_gets ? Fault::kNone : draw_store_fault();
  if (fault != Fault::kNone && fault != Fault::kNoSpace) return make_injected_error();
  return cluster_.get_store().get(chunk, range, context);
}

bool FaultyLink::is_stored(const format::ChunkRef& chunk, const CallContext& context) {
  return get(chunk, {0, chunk.length}, context).has_value();
}

Result<store::StoreUsage> FaultyLink::get_usage(const CallContext& context) {
  return cluster_.get_store().get_usage(context);
}

bool FaultyLink::has_outage() {
  const MutexLock lock(mutex_);
  return faults_.outage != Outage::kNone && faults_.outage < Outage::kCommitRequestLost;
}

LinkFaults FaultyLink::exchange_faults(const LinkFaults& faults) {
  const MutexLock lock(mutex_);
  return std::exchange(faults_, faults);
}

bool FaultyLink::deliver_delayed_request(bool prefers_commit) {
  const MutexLock lock(mutex_);
  if (delayed_requests_.empty()) return false;
  std::swap(delayed_requests_.front(), delayed_requests_[random_.draw_below(delayed_requests_.size())]);
  auto request = std::ranges::find(delayed_requests_, true, &DelayedRequest::is_commit);
  if (!prefers_commit || request == delayed_requests_.end()) request = delayed_requests_.begin();
  request->apply();
  delayed_requests_.erase(request);
  return true;
}

FaultyLink::Fault FaultyLink::draw_metadata_fault(bool is_commit) {
  const MutexLock lock(mutex_);
  if (faults_.outage == Outage::kMetadataDown) return random_.draw_percent(20) ? Fault::kDelayed : Fault::kRequestLost;
  if (is_commit && faults_.outage >= Outage::kCommitRequestLost) {
    const Outage outage = std::exchange(faults_.outage, Outage::kMetadataDown);
    if (outage == Outage::kCommitDelayed) return Fault::kDelayed;
    return outage == Outage::kCommitReplyLost ? Fault::kReplyLost : Fault::kRequestLost;
  }
  if (!random_.draw_percent(faults_.metadata_fault_percent * (is_commit ? 3 : 1))) return Fault::kNone;
  return random_.draw_element(
      std::array{Fault::kRequestLost, Fault::kReplyLost, Fault::kDelayed, Fault::kResent, Fault::kDuplicated});
}

FaultyLink::Fault FaultyLink::draw_store_fault() {
  const MutexLock lock(mutex_);
  if (faults_.outage == Outage::kStoreDown) return Fault::kRequestLost;
  if (faults_.outage == Outage::kStoreFull) return Fault::kNoSpace;
  if (!random_.draw_percent(faults_.store_fault_percent)) return Fault::kNone;
  return random_.draw_element(std::array{Fault::kRequestLost, Fault::kReplyLost, Fault::kDelayed});
}

void FaultyLink::delay_request(DelayedRequest request) {
  const MutexLock lock(mutex_);
  delayed_requests_.push_back(std::move(request));
}

}  // namespace sparsefs::model
