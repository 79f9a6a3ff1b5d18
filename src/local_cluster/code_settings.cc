#include "local_cluster/code_settings.h"

#include <spdlog/spdlog.h>

#include "local_cluster/state.h"
#include "store/store_factory.h"

namespace sparsefs::local_cluster {

Result<store::ErasureScheme> parse_code(const std::string& config_text) {
  ConfigReader reader = TRY(ConfigReader::parse(config_text, kClusterConfigName));
  const store::StoreOptions options = store::StoreOptions::parse(reader);
  return store::ErasureScheme{static_cast<uint8_t>(options.data_fragments),
                              static_cast<uint8_t>(options.parity_fragments)};
}

std::vector<std::string> make_code_settings(store::ErasureScheme scheme, std::optional<store::ErasureScheme> current) {
  if (current && current != scheme) spdlog::warn("{}", store::describe_scheme_change(*current, scheme));
  return {std::format("store.data_fragments={}", scheme.data_fragments),
          std::format("store.parity_fragments={}", scheme.parity_fragments)};
}

}  // namespace sparsefs::local_cluster
