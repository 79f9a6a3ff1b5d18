#include "support/memory_anchor.h"

namespace sparsefs {

void MemoryAnchor::set_fault(Fault fault) {
  MutexLock lock(mutex_);
  fault_ = fault;
}

Result<store::AnchorVersion> MemoryAnchor::create(std::string_view content, const CallContext& /*context*/) {
  MutexLock lock(mutex_);
  TRY(check_available());
  if (value_) return make_error(ErrorCode::kExists, "the store already has an anchor");
  return store_content(content);
}

Result<store::AnchorValue> MemoryAnchor::read(const CallContext& /*context*/) {
  MutexLock lock(mutex_);
  TRY(check_available());
  return get_value();
}

Result<store::AnchorVersion> MemoryAnchor::compare_and_swap(const store::AnchorVersion& expected,
                                                            std::string_view content, const CallContext& /*context*/) {
  MutexLock lock(mutex_);
  TRY(check_available());
  if (TRY(get_value()).version != expected) {
    return make_error(ErrorCode::kConflict, "the anchor is no longer at version {}", expected.number);
  }
  return store_content(content);
}

Result<store::AnchorValue> MemoryAnchor::read_surviving_value(const CallContext& /*context*/) {
  MutexLock lock(mutex_);
  if (fault_ != Fault::kLostMajority) TRY(check_available());
  return get_value();
}

Result<store::AnchorVersion> MemoryAnchor::force_create(const store::AnchorVersion& survivor, std::string_view content,
                                                        const CallContext& /*context*/) {
  MutexLock lock(mutex_);
  if (get_value().value_or(store::AnchorValue()).version != survivor) {
    return make_error(ErrorCode::kConflict, "the anchor is no longer at version {}", survivor.number);
  }
  if (fault_ == Fault::kLostMajority) fault_ = Fault::kNone;
  TRY(check_available());
  return store_content(content);
}

Result<store::AnchorHealth> MemoryAnchor::check_health(const CallContext& context) {
  TRY(read(context));
  return store::AnchorHealth{};
}

Status MemoryAnchor::check_available() const {
  if (fault_ != Fault::kOutage && fault_ != Fault::kLostMajority) return {};
  return make_error(ErrorCode::kUnavailable, "injected outage of the anchor");
}

Result<store::AnchorValue> MemoryAnchor::get_value() const {
  if (!value_) return make_error(ErrorCode::kNotFound, "the store has no anchor");
  return *value_;
}

Result<store::AnchorVersion> MemoryAnchor::store_content(std::string_view content) {
  if (content.size() > store::kMaxAnchorSize) {
    return make_error(ErrorCode::kTooLarge, "{} bytes exceed the anchor's limit of {}", content.size(),
                      store::kMaxAnchorSize);
  }
  const uint64_t number = value_ ? value_->version.number + 1 : 1;
  value_ = store::AnchorValue{{number, std::to_string(number)}, std::string(content)};
  if (fault_ != Fault::kLostReply) return value_->version;
  fault_ = Fault::kNone;
  return make_error(ErrorCode::kUnavailable, "injected loss of the anchor's reply");
}

}  // namespace sparsefs
