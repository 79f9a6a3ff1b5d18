#include "overlay/overlay.h"

#include "base/metrics.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {
namespace {

constexpr Duration kSealerPeriod{50};
constexpr Duration kStagingIdleTime{5000};
constexpr size_t kTreeThreadCount = 8;

}  // namespace

Result<std::unique_ptr<Overlay>> Overlay::create(const OverlayOptions& options, const OverlayServices& services,
                                                 const std::filesystem::path& staging_directory) {
  auto staging = TRY(StagingArea::create(staging_directory, options.staging_size));
  return std::unique_ptr<Overlay>(new Overlay(options, services, std::move(staging)));
}

Overlay::Overlay(const OverlayOptions& options, const OverlayServices& services, std::unique_ptr<StagingArea> staging)
    : options_(options),
      services_(services),
      staging_(std::move(staging)),
      tree_pool_("tree", kTreeThreadCount),
      upload_pool_("upload", options.upload_concurrency),
      sealer_([this](const std::stop_token& stop_token) { run_sealer(stop_token); }) {}

Overlay::~Overlay() {
  for (const auto& file : list_files()) file->abandon();
}

std::shared_ptr<OpenFile> Overlay::open_file(metadata::PinnedInode base, CommitFunction commit) {
  auto file = std::make_shared<OpenFile>(*this, std::move(base), std::move(commit));
  MutexLock lock(mutex_);
  files_.push_back(file);
  return file;
}

std::vector<std::shared_ptr<OpenFile>> Overlay::list_files() {
  std::vector<std::shared_ptr<OpenFile>> files;
  MutexLock lock(mutex_);
  std::erase_if(files_, [](const auto& file) { return file.expired(); });
  for (const auto& weak_file : files_) {
    if (auto file = weak_file.lock()) files.push_back(std::move(file));
  }
  return files;
}

Result<StagedBytes> Overlay::stage_bytes(ByteSpan bytes, const std::stop_token& stop_token) {
  Result<StagedBytes> staged = staging_->try_write(bytes);
  if (!has_error_code(staged, ErrorCode::kNoSpace)) return staged;
  Deadline deadline = make_deadline(options_.io_timeout);
  while (true) {
    const uint64_t release_count = staging_->get_release_count();
    const bool was_empty = staging_->get_used_bytes() == 0;
    staged = staging_->try_write(bytes);
    if (!has_error_code(staged, ErrorCode::kNoSpace)) return staged;
    if (was_empty && staging_->get_used_bytes() == 0 && staging_->get_release_count() == release_count) return staged;
    last_shortage_time_ = SteadyClock::now();
    if (staging_->wait_for_release(release_count, make_deadline(kSealerPeriod))) {
      deadline = make_deadline(options_.io_timeout);
    } else if (stop_token.stop_requested() || SteadyClock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "no upload freed staging space within io_timeout = {}",
                        options_.io_timeout);
    }
  }
}

void Overlay::run_sealer(const std::stop_token& stop_token) {
  auto& staged_bytes = get_gauge("dirty_bytes", "Staging space held by writes that are not uploaded yet");
  auto& open_file_count = get_gauge("open_files", "Files with an open handle or an unfinished commit");
  while (sleep_unless_stopped(kSealerPeriod, stop_token)) {
    const bool is_short_of_space = SteadyClock::now() - last_shortage_time_.load() < 2 * kSealerPeriod;
    const auto files = list_files();
    for (const auto& file : files) file->seal_if_idle(is_short_of_space);
    staging_->trim_if_idle(kStagingIdleTime);
    staged_bytes.Set(static_cast<double>(staging_->get_used_bytes()));
    open_file_count.Set(static_cast<double>(files.size()));
  }
}

}  // namespace sparsefs::overlay
