#pragma once

#include <optional>

#include "base/mutex.h"
#include "store/anchor/anchor.h"

namespace sparsefs {

// An Anchor in memory, with the faults that its callers must handle. Thread-safe.
class MemoryAnchor final : public store::Anchor {
 public:
  enum class Fault {
    kNone,
    kOutage,       // Every call fails with kUnavailable, and has no effect.
    kLostReply,    // The next update that takes effect fails with kUnavailable.
    kLostMajority  // As kOutage, except for read_surviving_value(), and for force_create(), which ends it.
  };

  void set_fault(Fault fault) EXCLUDES(mutex_);

  Status prepare_store(const CallContext& /*context*/) override { return {}; }
  Result<store::AnchorVersion> create(std::string_view content, const CallContext& context) override EXCLUDES(mutex_);
  Result<store::AnchorValue> read(const CallContext& context) override EXCLUDES(mutex_);
  Result<store::AnchorVersion> compare_and_swap(const store::AnchorVersion& expected, std::string_view content,
                                                const CallContext& context) override EXCLUDES(mutex_);
  Result<store::AnchorValue> read_surviving_value(const CallContext& context) override EXCLUDES(mutex_);
  Result<store::AnchorVersion> force_create(const store::AnchorVersion& survivor, std::string_view content,
                                            const CallContext& context) override EXCLUDES(mutex_);
  Result<store::AnchorHealth> check_health(const CallContext& context) override EXCLUDES(mutex_);

 private:
  Status check_available() const REQUIRES(mutex_);
  Result<store::AnchorValue> get_value() const REQUIRES(mutex_);
  Result<store::AnchorVersion> store_content(std::string_view content) REQUIRES(mutex_);

  Mutex mutex_;
  Fault fault_ GUARDED_BY(mutex_) = Fault::kNone;
  std::optional<store::AnchorValue> value_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs
