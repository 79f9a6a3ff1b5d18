#pragma once

#include "model/checked_host.h"

namespace sparsefs::model {

struct ScenarioSettings {
  size_t host_count = 0;
  size_t file_count = 0;
  uint64_t unit_size = 0;       // Offsets and lengths are small multiples of it.
  uint64_t append_percent = 0;  // Of the writes.
  HostSettings host;
  LinkFaults faults;
  metadata::RetentionPolicy retention;
};

ScenarioSettings draw_settings(RandomSource& random);
std::string describe_settings(const ScenarioSettings& settings);

}  // namespace sparsefs::model
