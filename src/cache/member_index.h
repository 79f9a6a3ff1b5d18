#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/range_map.h"
#include "base/result.h"

namespace sparsefs::cache {

// Where the members of a checkpoint start: the tensors of a safetensors file, or the entries of a ZIP archive such as
// torch.save writes. Loaders visit each start in turn before they read any member, which costs a round trip each unless
// the starts are fetched ahead (journal/model-loading.md). It is only a hint for read-ahead. Not thread-safe.
class MemberIndex {
 public:
  // Returns all of a range that lies inside the file.
  using ReadFunction = std::function<Result<Buffer>(ByteRange)>;

  static constexpr uint64_t kMaxDirectorySize = 4 * kMiB;
  // How many members are predicted for each one that was visited in order, and at most.
  static constexpr size_t kGrowthFactor = 8;
  static constexpr size_t kMaxPredictedCount = 48;
  static constexpr size_t kWalkJumpCount = 2;
  // A loader walks before it reads. Later requests are ignored, since enough random ones would look like a walk.
  static constexpr size_t kMaxWalkRequestCount = 32;

  // The result is empty for another format, and for a header or central directory above kMaxDirectorySize.
  static Result<MemberIndex> load(uint64_t file_size, const ReadFunction& read);

  const std::vector<uint64_t>& get_offsets() const { return offsets_; }
  // If `request` continues a walk over the members, returns what the next visits will ask for, once each.
  std::vector<ByteRange> predict_requests(ByteRange request, bool is_mapped);
  // Call it for each request. Returns the offset at which a walk began if `request` is its kWalkJumpCount-th jump in a
  // row over unread bytes to one of the next members. The program will then probably read them all.
  std::optional<uint64_t> detect_walk(ByteRange request, bool is_mapped);

 private:
  size_t count_members_before(uint64_t offset) const;

  std::vector<uint64_t> offsets_;  // Sorted, distinct, and below the size of the file.
  size_t next_index_ = 0;          // After the last member that was visited.
  size_t visit_count_ = 0;
  uint64_t visit_length_ = 0;
  size_t predicted_end_index_ = 0;
  ByteRange walk_;  // What the requests of a possible walk span.
  size_t jump_count_ = 0;
  size_t request_count_ = 0;
};

}  // namespace sparsefs::cache
