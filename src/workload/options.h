#pragma once

#include <filesystem>
#include <stop_token>
#include <string>

#include "base/units.h"
#include "workload/data_generator.h"

namespace sparsefs::workload {

// The command line of `sparsefs bench`; bench.cc describes each field.
struct Options {
  std::filesystem::path directory;
  std::filesystem::path verify_directory;
  std::string workload = "cycle";
  std::string file_name;
  uint64_t file_size = 2 * kGiB;
  bool is_sparse = false;
  uint64_t seed = 0;
  DataKind data_kind = DataKind::kRandom;
  bool is_json = false;
  pid_t mount_pid = 0;

  uint64_t cycle_count = 3;
  uint64_t delta_count = 0;
  uint64_t min_delta_size = 0;
  uint64_t max_delta_size = 0;
  uint64_t span = 16384 * kGiB;
  uint64_t hot_percent = 0;
  uint64_t thread_count = 0;
  uint64_t bytes_per_second = 0;

  std::string expected_digest;
  bool verifies_every_cycle = false;
  bool skips_holes = false;
  Duration visibility_timeout = std::chrono::seconds(30);

  double start_time = 0;
  uint64_t host_index = 0;
  uint64_t host_count = 1;
  uint64_t hot_file_count = 2;
  uint64_t hot_file_percent = 20;
  bool is_staggered = false;
  Duration interval{0};
  Duration duration = std::chrono::seconds(60);

  std::stop_token stop_token;

  std::filesystem::path get_path() const { return directory / file_name; }
};

}  // namespace sparsefs::workload
