#pragma once

#include <string>
#include <vector>

#include "base/call_context.h"
#include "base/result.h"

namespace sparsefs::store {

// Every update writes the whole content, so its latency grows with the size.
inline constexpr size_t kMaxAnchorSize = 256 * kKiB;

struct AnchorVersion {
  uint64_t number = 0;  // 1 after create(). Each update adds 1, and force_create() adds more.
  std::string tag;      // Opaque. Differs between two values that have the same number.

  bool operator==(const AnchorVersion&) const = default;
};

struct AnchorValue {
  AnchorVersion version;
  std::string content;
};

struct AnchorHealth {
  std::vector<std::string> member_names;  // The store nodes that hold the anchor. Empty for a bucket.
  std::vector<std::string> problems;      // Empty if the anchor has its full redundancy.
  bool can_survive_rack_loss = true;
};

// The store's one mutable value: a linearizable register of at most kMaxAnchorSize opaque bytes, whose safety does not
// depend on etcd. Calls retry until their context expires. Thread-safe; the calls on one object may run one at a time.
//
// An update that fails with kUnavailable or kCancelled has an unknown outcome: it may have taken effect, or take effect
// later, unless another update replaces the version that it expected. After any other error it never takes effect.
class Anchor {
 public:
  virtual ~Anchor() = default;

  // Fails with kUnsupported if the bucket ignores conditional writes. On store nodes, the first call needs an answer
  // from every node, and afterwards all calls need only a majority of the members. It creates no value.
  virtual Status prepare_store(const CallContext& context) = 0;

  // Includes prepare_store(). Fails with kExists if there is an anchor.
  virtual Result<AnchorVersion> create(std::string_view content, const CallContext& context) = 0;

  // Returns the current value. Fails with kNotFound only if none was ever created, and with kUnavailable if the
  // majority is down or, before prepare_store(), if any node is down. Fails with kCorrupt if the value is lost for
  // good: its object is damaged, or every node answers and most members have another disk. Does not slow down a writer.
  virtual Result<AnchorValue> read(const CallContext& context) = 0;

  // Replaces the content if the version is still `expected`, and fails with kConflict otherwise. Takes one round trip
  // if this object made the previous update.
  virtual Result<AnchorVersion> compare_and_swap(const AnchorVersion& expected, std::string_view content,
                                                 const CallContext& context) = 0;

  // For use after the loss of the majority: returns the newest value that any reachable node has. It may lack confirmed
  // updates, or have an unconfirmed one. Fails with kNotFound if none has a value.
  virtual Result<AnchorValue> read_surviving_value(const CallContext& context) = 0;

  // Replaces the anchor, if any, by a new one on the reachable nodes. Not linearizable: the caller must know that the
  // old majority is lost. The nodes of the old anchor that return join the new one. Fails with kConflict unless
  // read_surviving_value() would still return `survivor`, which has number 0 if there was no readable value. Calls with
  // equal arguments that reach the same store nodes create the same anchor, so a delayed one undoes no update.
  virtual Result<AnchorVersion> force_create(const AnchorVersion& survivor, std::string_view content,
                                             const CallContext& context) = 0;

  // Deletes the old values that a bucket with versioning keeps. Call it after updates; it rarely makes a request.
  virtual Status delete_old_values(const CallContext& /*context*/) { return {}; }

  // Changes nothing. Fails like read().
  virtual Result<AnchorHealth> check_health(const CallContext& context) = 0;
};

}  // namespace sparsefs::store
