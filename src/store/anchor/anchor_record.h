#pragma once

#include "base/metrics.h"
#include "format/byte_codec.h"
#include "store/anchor/anchor.h"

namespace sparsefs::store {

// Identifies one call of an update. Never 0.
using WriteId = uint64_t;

// Returns a random integer other than 0.
uint64_t generate_nonzero_id();

enum class SwapOutcome : uint8_t { kApplied, kConflict, kUnknown };

// The anchor's value as both backends store it. Number 0 is the state before create().
struct AnchorRecord {
  static constexpr size_t kMaxWriteIdCount = 32;
  // force_create() skips this many numbers, which lost updates may have used.
  static constexpr uint64_t kForcedNumberGap = uint64_t{1} << 32;

  uint64_t number = 0;
  // Of the latest updates, oldest first. From these, a writer that has lost a reply learns the outcome.
  std::vector<WriteId> write_ids;
  std::string content;

  AnchorVersion get_version() const;
  // Fails with kNotFound for number 0.
  Result<AnchorValue> get_value() const;
  AnchorRecord make_successor(WriteId write_id, std::string_view new_content) const;
  AnchorRecord make_forced_successor(WriteId write_id, std::string_view new_content) const;
  // Fails with kConflict unless this record has the version that Anchor::force_create() expects.
  Status check_survivor(const AnchorVersion& expected) const;
  // For a committed record whose version is not `expected`: the outcome of the update `write_id` of that version.
  // `was_sent` is false if that update has never left its process.
  SwapOutcome find_outcome(const AnchorVersion& expected, WriteId write_id, bool was_sent) const;

  void encode(format::ByteEncoder& encoder) const;
  // A failure shows in `decoder`.
  static AnchorRecord decode(format::ByteDecoder& decoder);
};

// Fails with kTooLarge above kMaxAnchorSize.
Status check_anchor_size(std::string_view content);
// Returns the result of Anchor::compare_and_swap(), or of Anchor::create() if `expected` has number 0.
Result<AnchorVersion> make_swap_result(SwapOutcome outcome, const AnchorVersion& expected, WriteId write_id);

prometheus::Histogram& get_swap_histogram();

// Adds a magic number, which includes the format's version, and a CRC-32C.
Buffer make_checked_frame(const format::ByteEncoder& payload);
// Returns the payload of the frame at the start of `bytes`. Fails with kCorrupt.
Result<ByteSpan> parse_checked_frame(ByteSpan bytes);

}  // namespace sparsefs::store
