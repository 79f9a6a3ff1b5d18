#pragma once

#include <array>

#include "etcd/key_value_store.h"

namespace sparsefs::metadata {

// Visits, in key order and as of `sequence`, every durable key and the other keys under the same prefixes.
Status scan_durable_prefixes(etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                             const std::function<Status(const etcd::KeyValue&)>& visitor, const CallContext& context);

// Compares two sets of durable keys in constant memory, in whatever order they were read.
class KeyDigest {
 public:
  static constexpr size_t kBucketCount = 1024;

  static size_t get_bucket_index(std::string_view key);

  // Ignores a key that is not durable.
  Status add_key(const etcd::KeyValue& key);
  // Returns the index of a bucket whose keys or portable values differ.
  std::optional<size_t> find_difference(const KeyDigest& other) const;

 private:
  std::array<uint64_t, kBucketCount> sums_{};
};

}  // namespace sparsefs::metadata
