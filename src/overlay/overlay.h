#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "overlay/staging_area.h"
#include "overlay/write_pipeline.h"

namespace sparsefs::overlay {

class OpenFile;

// What the open files of one mount share: staging space, memory, threads and the sealing of idle layers. Thread-safe.
class Overlay {
 public:
  static Result<std::unique_ptr<Overlay>> create(const OverlayOptions& options, const OverlayServices& services,
                                                 const std::filesystem::path& staging_directory);
  // Every OpenFile, Cut and DiscardedChanges must be gone.
  ~Overlay();

  std::shared_ptr<OpenFile> open_file(metadata::PinnedInode base, CommitFunction commit) EXCLUDES(mutex_);
  // Starts the upload of every staged byte, and commits nothing. Returns true if no upload or fold is running or due.
  // A file that has failed permanently keeps its staged bytes.
  bool drain_staging() EXCLUDES(mutex_);
  // During the pause, a background fold that has failed is not repeated, and so is not due. Its ranges stay uploaded.
  void set_retries_paused(bool is_paused) { resources_.are_retries_paused = is_paused; }

  ChunkReferenceTable& get_references() { return resources_.references; }

  // For OpenFile.
  std::shared_ptr<WritePipeline> create_pipeline(const CommittedBase& base, CommitFunction commit) EXCLUDES(mutex_);
  StagingArea& get_staging() const { return *staging_; }
  const OverlayOptions& get_options() const { return resources_.options; }
  const OverlayServices& get_services() const { return resources_.services; }
  const MemoryBudget& get_budget() const { return resources_.budget; }

 private:
  Overlay(const OverlayOptions& options, const OverlayServices& services, std::unique_ptr<StagingArea> staging);

  std::vector<std::shared_ptr<WritePipeline>> list_pipelines() EXCLUDES(mutex_);
  void run_sealer(const std::stop_token& stop_token);

  const std::unique_ptr<StagingArea> staging_;
  OverlayResources resources_;
  Mutex mutex_;
  std::vector<std::weak_ptr<WritePipeline>> pipelines_ GUARDED_BY(mutex_);
  std::jthread sealer_;
};

}  // namespace sparsefs::overlay
