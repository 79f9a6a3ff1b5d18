#include "store/policy/default_scheme.h"

#include <algorithm>

namespace sparsefs::store {
namespace {

constexpr ErasureScheme kNarrowScheme{4, 2};
constexpr ErasureScheme kWideScheme{12, 3};

size_t get_width(ErasureScheme scheme) { return scheme.data_fragments + scheme.parity_fragments; }

}  // namespace

bool survives_rack_loss(std::span<const size_t> rack_sizes, ErasureScheme scheme) {
  size_t usable_count = 0;
  for (const size_t size : rack_sizes) usable_count += std::min<size_t>(size, scheme.parity_fragments);
  return usable_count >= get_width(scheme);
}

ErasureScheme choose_default_scheme(std::span<const size_t> rack_sizes, std::optional<ErasureScheme> current) {
  const size_t machine_count = std::ranges::fold_left(rack_sizes, size_t{0}, std::plus());
  if (current && current->data_fragments > 1 && get_width(*current) <= machine_count) return *current;
  // The wide code meets more slow nodes, so it needs two candidates for every fragment.
  if (machine_count >= 2 * get_width(kWideScheme) &&
      (survives_rack_loss(rack_sizes, kWideScheme) || !survives_rack_loss(rack_sizes, kNarrowScheme))) {
    return kWideScheme;
  }
  if (machine_count >= get_width(kNarrowScheme)) return kNarrowScheme;
  return {1, static_cast<uint8_t>(std::clamp<size_t>(machine_count, 1, 3) - 1)};
}

std::string describe_scheme_change(ErasureScheme previous, ErasureScheme next) {
  return std::format(
      "the code changes from {0}+{1} to {2}+{3}, and {4}. To keep it, set store.data_fragments={0} and "
      "store.parity_fragments={1}",
      previous.data_fragments, previous.parity_fragments, next.data_fragments, next.parity_fragments,
      next > previous ? "repair will convert the stored data" : "the stored data keeps the old one");
}

}  // namespace sparsefs::store
