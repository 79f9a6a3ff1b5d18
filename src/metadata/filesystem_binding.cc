#include "metadata/filesystem_binding.h"

#include "base/hash.h"
#include "etcd/restore_generation.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

Status check_filesystem_not_lost(etcd::KeyValueStore& etcd, const CallContext& context) {
  etcd::Get offers = etcd::make_prefix_get(keys::kRecoveryOffers);
  offers.count_only = true;
  etcd::Transaction read;
  const auto format = read.add_get({keys::kFormat});
  const auto offer_keys = read.add_get(offers);
  const auto state = TRY(etcd.execute(read, context));
  if (state.find_key(format) != nullptr || state.get_count(offer_keys) == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "the etcd cluster has lost the filesystem that {} store nodes hold data for: run `sparsefs "
                    "metadata restore --from-store`",
                    state.get_count(offer_keys));
}

Status bind_filesystem(etcd::KeyValueStore& etcd, const CallContext& context) {
  TRY(check_filesystem_not_lost(etcd, context));
  if (TRY(etcd.get(etcd::kRestoreGenerationKey, context))) return {};
  const std::string generation = etcd::encode_restore_generation({.random_id = generate_random_id()});
  TRY(etcd.execute(
      {{etcd::require_absent(etcd::kRestoreGenerationKey)}, {etcd::Put{etcd::kRestoreGenerationKey, generation}}},
      context));
  // The client learns the generation from its next transaction.
  TRY(etcd.get(etcd::kRestoreGenerationKey, context));
  return {};
}

}  // namespace sparsefs::metadata
