#include "metadata/filesystem_binding.h"

#include "base/hash.h"
#include "etcd/restore_generation.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

Status bind_filesystem(etcd::KeyValueStore& etcd, const CallContext& context) {
  etcd::Get offers = etcd::make_prefix_get(keys::kRecoveryOffers);
  offers.count_only = true;
  const auto state = TRY(etcd.execute(
      {.on_success = {etcd::Get{keys::kFormat}, etcd::Get{etcd::kRestoreGenerationKey}, offers}}, context));
  if (state.results.at(0).empty() && state.counts.at(2) > 0) {
    return make_error(ErrorCode::kConflict,
                      "the etcd cluster has lost the filesystem that {} store nodes hold data for: run `sparsefs "
                      "metadata restore --from-store`",
                      state.counts.at(2));
  }
  if (!state.results.at(1).empty()) return {};
  const std::string generation = etcd::encode_restore_generation({.random_id = generate_random_id()});
  TRY(etcd.execute(
      {{etcd::require_absent(etcd::kRestoreGenerationKey)}, {etcd::Put{etcd::kRestoreGenerationKey, generation}}},
      context));
  // The client learns the generation from its next transaction.
  TRY(etcd.get(etcd::kRestoreGenerationKey, context));
  return {};
}

}  // namespace sparsefs::metadata
