#pragma once

#include <cstdint>
#include <iterator>
#include <random>

namespace sparsefs::model {

// Gives the same values for a seed with every standard library, which the distributions of <random> do not.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : generator_(seed) {}

  uint64_t draw_below(uint64_t limit) { return generator_() % limit; }
  uint64_t draw_between(uint64_t min, uint64_t max) { return min + draw_below(max - min + 1); }
  bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }
  template <typename Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace sparsefs::model
