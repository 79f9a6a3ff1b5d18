#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace sparsefs::deploy {

struct HostEntry {
  std::string host;
  std::string rack;
  std::string pattern;  // The list element that named the host, such as "a/store-[1-4]".
  size_t instance = 0;  // Counts the earlier entries of the same host.
  size_t instance_count = 1;

  // The nodes of one machine fail together.
  const std::string& get_failure_domain() const { return rack.empty() ? host : rack; }
};

// Expands `patterns`, each "HOST" or "RACK/HOST" with ranges such as [01-12]. A host may occur `max_instance_count`
// times.
Result<std::vector<HostEntry>> parse_host_entries(const std::vector<std::string>& patterns, size_t max_instance_count);

// Fails if two of `names` are different spellings of one name: they differ only in case, in a final dot, or in the
// notation of an IP address.
Status check_unique_spellings(std::span<const std::string> names);

// Fails if two different patterns name one host.
Status check_disjoint_patterns(std::span<const HostEntry> entries);

}  // namespace sparsefs::deploy
