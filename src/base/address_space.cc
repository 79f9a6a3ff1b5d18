#include "base/address_space.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/file.h"
#include "base/word_reader.h"

namespace sparsefs {

std::optional<uint64_t> get_address_space_limit() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? std::nullopt : std::optional(limit.rlim_cur);
}

bool is_address_space_low(uint64_t divisor) {
  const std::optional<uint64_t> limit = get_address_space_limit();
  if (!limit) return false;
  const std::string text = read_file("/proc/self/statm").value_or("");
  const std::optional<uint64_t> page_count = WordReader(text).read_number();
  return !page_count || *page_count * getpagesize() > *limit - *limit / divisor;
}

}  // namespace sparsefs
