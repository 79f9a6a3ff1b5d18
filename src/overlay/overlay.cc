#include "overlay/overlay.h"

#include "base/metrics.h"
#include "base/weak_pointers.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {
namespace {

constexpr Duration kSealerPeriod{50};
constexpr Duration kStagingIdleTime{5000};

}  // namespace

Result<std::unique_ptr<Overlay>> Overlay::create(const OverlayOptions& options, const OverlayServices& services,
                                                 const std::filesystem::path& staging_directory) {
  auto staging = TRY(StagingArea::create(staging_directory, options.staging_size, options.staging_memory_size));
  return std::unique_ptr<Overlay>(new Overlay(options, services, std::move(staging)));
}

Overlay::Overlay(const OverlayOptions& options, const OverlayServices& services, std::unique_ptr<StagingArea> staging)
    : staging_(std::move(staging)),
      resources_(options, services),
      sealer_([this](const std::stop_token& stop_token) { run_sealer(stop_token); }) {}

Overlay::~Overlay() {
  for (const auto& pipeline : list_pipelines()) pipeline->get_state().cancel();
}

std::shared_ptr<OpenFile> Overlay::open_file(metadata::PinnedInode base, CommitFunction commit) {
  return std::make_shared<OpenFile>(*this, std::move(base), std::move(commit));
}

bool Overlay::drain_staging() {
  bool is_drained = true;
  for (const auto& pipeline : list_pipelines()) is_drained &= pipeline->drain_staging();
  return is_drained;
}

std::shared_ptr<WritePipeline> Overlay::create_pipeline(const CommittedBase& base, CommitFunction commit) {
  auto pipeline = std::make_shared<WritePipeline>(resources_, base, std::move(commit));
  const MutexLock lock(mutex_);
  pipelines_.push_back(pipeline);
  return pipeline;
}

std::vector<std::shared_ptr<WritePipeline>> Overlay::list_pipelines() {
  const MutexLock lock(mutex_);
  return lock_live_pointers(pipelines_);
}

void Overlay::run_sealer(const std::stop_token& stop_token) {
  auto& staged_bytes = get_gauge("dirty_bytes", "Staging space held by writes that are not uploaded yet");
  auto& memory_bytes = get_gauge("write_memory_bytes", "Use of mount.write_memory_size");
  auto& open_file_count = get_gauge("open_files", "Files with an open handle or an unfinished commit");
  while (sleep_unless_stopped(kSealerPeriod, stop_token)) {
    const bool is_short_of_space = staging_->has_waited_within(2 * kSealerPeriod);
    const auto pipelines = list_pipelines();
    for (const auto& pipeline : pipelines) pipeline->run_periodic_work(is_short_of_space);
    staging_->trim_if_idle(kStagingIdleTime);
    staged_bytes.Set(static_cast<double>(staging_->get_used_bytes()));
    memory_bytes.Set(static_cast<double>(resources_.budget.get_used_bytes()));
    open_file_count.Set(static_cast<double>(pipelines.size()));
  }
}

}  // namespace sparsefs::overlay
