#include "metadata/filesystem_binding.h"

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

}  // namespace sparsefs::metadata
