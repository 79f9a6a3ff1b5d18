#include "vfs/data/page_prefiller.h"

#include "base/memory_cgroup.h"
#include "base/metrics.h"

namespace sparsefs::vfs {

PagePrefiller::PagePrefiller(const PrefillOptions& options, KernelCache& kernel_cache)
    : options_(options),
      kernel_cache_(kernel_cache),
      is_stopped_(options.thread_count == 0),
      pool_("page-prefill", options.max_total_thread_count) {}

std::optional<Buffer> PagePrefiller::record_page_read(const FileHandle& handle, ByteRange range, ThreadId reader_id) {
  const KernelInodePointer& node = handle.get_node();
  const auto file = handle.get_file();
  const uint64_t size = file->get_state().size;
  if (size <= options_.min_scan_length || handle.has_retired_generation()) return std::nullopt;
  const cache::ScanAdvice advice = file->get_scan_advice();
  if (advice.has_cached_pages) return std::nullopt;  // It would fetch those pages again.
  MutexLock lock(mutex_);
  if (is_stopped_ || is_paused_ || writers_.contains(node->get_id())) return std::nullopt;
  std::shared_ptr<Scan>& scan = scans_[node->get_id()];
  if (!scan) {
    const KernelInodeId id = add_generation(node->get_id(), handle.get_generation());
    scan = std::make_shared<Scan>(node, id, file, resume_or_create_plan(file, size));
  }
  scan->readers.insert(&handle);
  if (advice.load_offset) scan->plan.expect_load(*advice.load_offset);
  std::optional<Buffer> bytes = scan->plan.record_request(range, handle.is_mapped());
  if (!schedule_ranges(*scan)) return bytes;
  for (; scan->worker_count < options_.thread_count; ++scan->worker_count) {
    pool_.submit([this, scan, reader_id] { run_worker(*scan, reader_id); });
  }
  return bytes;
}

Status PagePrefiller::add_writer(const FileHandle& handle, const std::stop_token& stop_token) {
  const std::stop_callback on_stop(stop_token, [this] {
    MutexLock lock(mutex_);
    store_finished_.notify_all();
  });
  const KernelInodeId id = handle.get_node()->get_id();
  MutexLock lock(mutex_);
  writers_[id].insert(&handle);
  if (stop_scan(id, stop_token)) return {};
  return make_error(ErrorCode::kCancelled, "the wait for a store to the page cache was cancelled");
}

void PagePrefiller::remove_handle(const FileHandle& handle) {
  const KernelInodeId id = handle.get_node()->get_id();
  MutexLock lock(mutex_);
  if (const auto found = writers_.find(id); found != writers_.end()) {
    found->second.erase(&handle);
    if (found->second.empty()) writers_.erase(found);
  }
  const auto found = scans_.find(id);
  if (found != scans_.end()) {
    found->second->readers.erase(&handle);
    if (!found->second->readers.empty()) return;
    suspend_plan(*found->second);
  }
  // With no scan, a cancelled add_writer() may have left a store running.
  stop_scan(id, {});
}

void PagePrefiller::stop_all_scans() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  while (!scans_.empty()) stop_scan(scans_.begin()->first, {});
  while (!running_stores_.empty()) store_finished_.wait(mutex_);
}

void PagePrefiller::set_paused(bool is_paused) {
  MutexLock lock(mutex_);
  is_paused_ = is_paused;
  for (const auto& [id, scan] : std::exchange(scans_, {})) scan->stop_source.request_stop();
}

bool PagePrefiller::is_idle() {
  MutexLock lock(mutex_);
  return running_stores_.empty();
}

PrefillPlan PagePrefiller::resume_or_create_plan(const std::shared_ptr<overlay::OpenFile>& file, uint64_t file_size) {
  const auto suspended = suspended_plans_.extract(file);
  const bool can_resume = suspended && suspended.mapped().get_file_size() == file_size;
  return can_resume ? suspended.mapped() : PrefillPlan(options_, file_size);
}

void PagePrefiller::suspend_plan(const Scan& scan) {
  std::erase_if(suspended_plans_, [](const auto& entry) { return entry.first.expired(); });
  if (scan.plan.is_load_expected()) {
    suspended_plans_.emplace(scan.file, scan.plan).first->second.discard_marker_bytes();
  }
}

bool PagePrefiller::schedule_ranges(Scan& scan) {
  if (scan.stop_source.stop_requested()) return false;
  const uint64_t window = std::max(scan.file->get_scan_advice().window, options_.store_size);
  // Read-ahead alone does not follow the jumps of a loader, and the workers overtake it in a scan.
  for (const ByteRange range : scan.plan.schedule_ranges(window)) scan.file->prefetch_range(range);
  return scan.plan.has_work();
}

void PagePrefiller::run_worker(Scan& scan, ThreadId reader_id) {
  std::call_once(scan.memory_limit_check, [&] {
    if (has_separate_memory_limit(reader_id)) scan.stop_source.request_stop();
  });
  while (const auto range = take_range(scan)) {
    // The reader's own request reports a lasting error.
    if (!prefill_range(scan, *range)) scan.stop_source.request_stop();
  }
}

std::optional<ByteRange> PagePrefiller::take_range(Scan& scan) {
  MutexLock lock(mutex_);
  if (schedule_ranges(scan)) return scan.plan.take_range();
  --scan.worker_count;
  return std::nullopt;
}

Status PagePrefiller::prefill_range(Scan& scan, ByteRange range) {
  static auto& stored_bytes = get_counter("page_prefill_bytes", "Bytes put into the page cache ahead of a scan");
  // Uncommitted changes can be discarded after their last writer has gone.
  if (scan.file->get_state().is_dirty) return make_error(ErrorCode::kConflict, "the file has uncommitted changes");
  const Buffer bytes = TRY(scan.file->read(range, scan.stop_source.get_token()));
  ByteRange part;
  {
    MutexLock lock(mutex_);
    if (scan.stop_source.stop_requested() || bytes.size() != range.length) return {};
    part = scan.plan.record_load(range.offset, bytes.span());
    if (part.length == 0) return {};
    running_stores_.insert(scan.node->get_id());
  }
  scan.node->get_page_cache().record_page_read(part);
  Status status = kernel_cache_.store_pages(scan.id, part.offset, bytes.slice(part.offset - range.offset, part.length));
  if (status) stored_bytes.Increment(static_cast<double>(part.length));
  MutexLock lock(mutex_);
  running_stores_.erase(running_stores_.find(scan.node->get_id()));
  store_finished_.notify_all();
  return status;
}

bool PagePrefiller::stop_scan(KernelInodeId id, const std::stop_token& stop_token) {
  if (const auto scan = scans_.extract(id)) scan.mapped()->stop_source.request_stop();
  while (running_stores_.contains(id) && !stop_token.stop_requested()) store_finished_.wait(mutex_);
  return !running_stores_.contains(id);
}

}  // namespace sparsefs::vfs
