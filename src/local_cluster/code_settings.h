#pragma once

#include "base/config_reader.h"
#include "store/policy/default_scheme.h"

namespace sparsefs::local_cluster {

// Returns the code that the config file with `config_text` sets.
Result<store::ErasureScheme> parse_code(const std::string& config_text);
// Returns the overrides that set `scheme`. Logs a warning if that is a change from `current`.
std::vector<std::string> make_code_settings(store::ErasureScheme scheme, std::optional<store::ErasureScheme> current);

}  // namespace sparsefs::local_cluster
