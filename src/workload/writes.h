#pragma once

#include <optional>

#include "workload/file_model.h"
#include "workload/measure.h"
#include "workload/options.h"
#include "workload/workers.h"

// Each function times its work from open until close returns, and returns a record of the figures.
namespace sparsefs::workload {

// Returns a step of options.delta_count deltas for a file of `file_size` bytes.
Step make_step(const Options& options, uint64_t seed, uint64_t file_size);

// Creates `path`, which must not exist, with the contents of `model`: sequentially, or as a hole after the table if the
// model has no steps.
Result<Json> publish_file(const Options& options, const std::filesystem::path& path, const FileModel& model);
// Writes every byte of `model` over the existing file, sequentially.
Result<Json> rewrite_file(const Options& options, const FileModel& model);

// Commits each delta of `step` by its own open, write, fsync and close. `header` precedes the step.
Result<Json> run_commits(const Options& options, const Header& header, const Step& step);

struct Cycle {
  std::filesystem::path path;
  Step step;
  // The header before the step. If unset, the cycle reads it from the revision that it opens.
  std::optional<Header> header;
  // If set, each delta first reads its range and checks it against this model, which precedes the step.
  const FileModel* read_model = nullptr;
};

// Returns workers with the buffers that run_cycle() needs.
Workers make_cycle_workers(const Options& options, bool reads_first);
Result<Json> run_cycle(const Options& options, Workers& workers, const Cycle& cycle);

}  // namespace sparsefs::workload
