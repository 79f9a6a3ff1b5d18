#pragma once

#include "store_server/fragment_disk.h"

namespace sparsefs::store_server {

// Answers summary requests: the digests come from the index, and the flags from comparing its shapes with the
// placement. Thread-safe.
class IndexSummarizer {
 public:
  IndexSummarizer(std::string node_name, const FragmentDisk& disk) : node_name_(std::move(node_name)), disk_(disk) {}

  // If `map` does not have the requested version, every row with a fragment gets every flag.
  Result<std::vector<store::Summary>> summarize_index(const store::SummaryRequest& request,
                                                      const store::PlacementMap& map) EXCLUDES(mutex_);

 private:
  class Classifier;

  // Describes the fragments with one index, in those chunks of a group that have `fragment_count` fragments.
  struct Candidates {
    uint8_t fragment_count;
    uint8_t index;
    std::array<store::NodeIndex, 2> nodes;
  };

  static constexpr size_t kConcurrency = 8;

  const std::string node_name_;
  const FragmentDisk& disk_;
  Mutex mutex_;  // Held for a whole request.
  // A cache by group, since the placements of a large node take many CPU seconds to compute.
  std::vector<std::vector<Candidates>> candidates_ GUARDED_BY(mutex_);
  std::pair<uint64_t, bool> cache_key_ GUARDED_BY(mutex_);  // The map's version, and whether it has alternates.
  ThreadPool pool_{"store-summary", kConcurrency};
};

}  // namespace sparsefs::store_server
