// Prints, as JSON, the bytes a second that one core hashes and that it generates for `sparsefs bench`.
#include <iostream>

#include "base/hash.h"
#include "workload/file_model.h"

namespace sparsefs {
namespace {

double measure_rate(size_t byte_count, const std::function<void()>& operation) {
  const SteadyClock::time_point start = SteadyClock::now();
  uint64_t total_bytes = 0;
  for (; SteadyClock::now() - start < std::chrono::milliseconds(500); total_bytes += byte_count) operation();
  return total_bytes / std::chrono::duration<double>(SteadyClock::now() - start).count();
}

void print_rates() {
  constexpr size_t kBlockSize = 64 * kKiB;
  const Buffer buffer = Buffer::allocate(4 * kMiB);
  uint64_t seed = 0;
  const double generator_rate =
      measure_rate(buffer.size(), [&] { workload::generate_bytes(++seed, 0, buffer.span()); });
  const double hash_rate = measure_rate(buffer.size(), [&] {
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize) {
      compute_hash({buffer.span().subspan(offset, kBlockSize)});
    }
  });
  std::cout << std::format(R"({{"hash": {}, "generator": {}}})", hash_rate, generator_rate) << '\n';
}

}  // namespace
}  // namespace sparsefs

int main() { sparsefs::print_rates(); }
