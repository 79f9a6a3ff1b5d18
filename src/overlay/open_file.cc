#include "overlay/open_file.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::overlay {

OpenFile::OpenFile(Overlay& overlay, metadata::PinnedInode base, CommitFunction commit)
    : overlay_(overlay),
      options_(overlay.options_),
      services_(overlay.services_),
      commit_(std::move(commit)),
      base_pin_(std::move(base.pin)),
      reader_(services_.reader.open_file(base.inode.id)),
      base_(base.inode.head.revision),
      base_commit_{base.inode.id, base.inode.head.sequence},
      tree_(base_),
      epochs_{std::make_shared<WriteEpoch>(WriteEpoch{.size = base_.size})},
      mtime_(base.inode.mtime) {}

Result<StagedBytes> OpenFile::stage_bytes(ByteSpan bytes) {
  TRY(wait_for_backlog());
  Result<StagedBytes> staged = overlay_.stage_bytes(bytes, stop_source_.get_token());
  if (has_error_code(staged, ErrorCode::kUnavailable)) {
    MutexLock lock(mutex_);
    if (last_background_error_ && last_background_error_->code == ErrorCode::kNoSpace) {
      return std::unexpected(*last_background_error_);
    }
  }
  return staged;
}

Status OpenFile::apply_write(const StagedRange& write, std::optional<WriterId> writer) {
  static auto& written_bytes = get_counter("written_bytes", "Bytes that applications have written");
  MutexLock lock(mutex_);
  TRY(check_change(write.range));
  if (writer) writer_ = writer_.value_or(*writer) == *writer ? *writer : kUnknownWriter;
  active_layer_.assign(write.range, {write.bytes});
  record_change(std::max(epochs_.back()->size, write.range.end()));
  written_bytes.Increment(static_cast<double>(write.range.length));
  return {};
}

Status OpenFile::truncate(uint64_t size) {
  MutexLock lock(mutex_);
  TRY(check_change({0, size}));
  const uint64_t old_size = epochs_.back()->size;
  if (size < old_size) active_layer_.assign({size, old_size - size}, {Zeros{}});
  record_change(size);
  return {};
}

Status OpenFile::allocate_range(ByteRange range, bool clear, bool extend) {
  MutexLock lock(mutex_);
  const uint64_t old_size = epochs_.back()->size;
  TRY(check_change(extend ? range : ByteRange{}));
  const bool changes_bytes = clear && range.offset < old_size;
  const uint64_t size = extend ? std::max(old_size, range.end()) : old_size;
  if (changes_bytes) active_layer_.assign({range.offset, std::min(range.length, old_size - range.offset)}, {Zeros{}});
  if (changes_bytes || size != old_size) record_change(size);
  return {};
}

Result<PreparedClone> OpenFile::prepare_clone(OpenFile& source, ByteRange source_range) {
  CloneSource clone_source;
  {
    MutexLock lock(source.mutex_);
    if (source.is_dirty()) return make_error(ErrorCode::kUnsupported, "the source of a clone has uncommitted changes");
    clone_source.revision = source.base_;
  }
  const format::Revision revision = clone_source.revision;
  if (source_range.offset >= revision.size) return PreparedClone{};
  source_range.length = std::min(source_range.length, revision.size - source_range.offset);
  TRY(wait_for_backlog());
  {
    MutexLock lock(mutex_);
    for (const CloneSource& known : epochs_.back()->clone_sources) {
      if (known.revision == revision) clone_source.pin = known.pin;
    }
  }
  const CallContext context = make_context(Priority::kCommit);
  if (!clone_source.pin) clone_source.pin = TRY(services_.session.copy_pin(*source.base_pin_, revision, context));
  return PreparedClone{clone_source, source_range, TRY(services_.trees.find_extents(revision, source_range, context))};
}

Status OpenFile::apply_clone(const PreparedClone& clone, uint64_t offset) {
  MutexLock lock(mutex_);
  const ByteRange range{offset, clone.range.length};
  TRY(check_change(range));
  WriteEpoch& epoch = *epochs_.back();
  if (!std::ranges::contains(epoch.clone_sources, clone.source.pin, &CloneSource::pin)) {
    epoch.clone_sources.push_back(clone.source);
  }
  active_layer_.assign(range, {Zeros{}});
  for (const format::Extent& extent : clone.extents) {
    active_layer_.assign({extent.range.offset - clone.range.offset + offset, extent.range.length},
                         {StoredBytes{extent.chunk, extent.chunk_offset}});
  }
  record_change(std::max(epoch.size, range.end()));
  return {};
}

void OpenFile::set_mtime(Timestamp mtime) {
  MutexLock lock(mutex_);
  mtime_ = mtime;
}

void OpenFile::mark_dirty() {
  MutexLock lock(mutex_);
  epochs_.back()->is_modified = true;
}

FileState OpenFile::get_state() {
  MutexLock lock(mutex_);
  uint64_t data_bytes = tree_.data_bytes + active_layer_.ranges().byte_count();
  if (fold_) data_bytes += fold_->ranges.byte_count();
  for (const auto& epoch : epochs_) {
    data_bytes += epoch->uploaded.byte_count();
    for (const auto& layer : epoch->sealed_layers) data_bytes += layer->ranges.byte_count();
  }
  const uint64_t size = epochs_.back()->size;
  return {size, std::min(size, data_bytes), is_dirty(), mtime_, change_time_};
}

void OpenFile::mark_unlinked() {
  MutexLock lock(mutex_);
  is_unlinked_ = true;
  state_changed_.notify_all();
}

void OpenFile::abandon() {
  stop_source_.request_stop();
  MutexLock lock(mutex_);
  if (!permanent_error_) permanent_error_ = {ErrorCode::kCancelled, "the file was abandoned"};
  upload_queue_.clear();
  state_changed_.notify_all();
}

bool OpenFile::has_failed() {
  MutexLock lock(mutex_);
  return permanent_error_.has_value();
}

CallContext OpenFile::make_context(Priority priority) const {
  return {make_deadline(options_.io_timeout), priority, stop_source_.get_token()};
}

Status OpenFile::check_change(ByteRange range) const {
  if (permanent_error_) return std::unexpected(*permanent_error_);
  if (refuses_changes_) return make_error(ErrorCode::kCancelled, "the mount is shutting down");
  if (range.offset > format::kMaxFileSize || range.length > format::kMaxFileSize - range.offset) {
    return make_error(ErrorCode::kTooLarge, "a file is limited to {} bytes", format::kMaxFileSize);
  }
  return {};
}

void OpenFile::record_change(uint64_t size) {
  epochs_.back()->size = size;
  epochs_.back()->is_modified = true;
  mtime_ = change_time_ = get_wall_time();
  seal_if_full();
}

bool OpenFile::is_dirty() const { return epochs_.size() > 1 || epochs_.back()->is_modified; }

size_t OpenFile::count_uploaded_ranges() const {
  size_t range_count = 0;
  for (const auto& epoch : epochs_) range_count += epoch->uploaded.range_count();
  return range_count;
}

bool OpenFile::has_backlog() const {
  size_t layer_count = 0;
  for (const auto& epoch : epochs_) layer_count += epoch->sealed_layers.size();
  return layer_count >= options_.max_sealed_layer_count ||
         count_uploaded_ranges() >= 2 * options_.max_uploaded_range_count;
}

Status OpenFile::wait_for_backlog() {
  const auto start = SteadyClock::now();
  MutexLock lock(mutex_);
  while (has_backlog()) {
    start_fold_if_large();
    TRY(wait_for_progress(start));
  }
  return {};
}

Status OpenFile::wait_for_progress(SteadyClock::time_point start) {
  if (permanent_error_) return std::unexpected(*permanent_error_);
  const Deadline deadline = std::max(start, last_progress_time_) + options_.io_timeout;
  if (SteadyClock::now() >= deadline) {
    const Error cause = last_background_error_.value_or(Error{ErrorCode::kUnavailable, "no reply"});
    return make_error(cause.code == ErrorCode::kNoSpace ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                      "no upload progress within io_timeout = {}: {}", options_.io_timeout, cause.message);
  }
  state_changed_.wait_until(mutex_, deadline);
  return {};
}

void OpenFile::record_progress() {
  last_progress_time_ = SteadyClock::now();
  last_background_error_.reset();
}

void OpenFile::fail_permanently(const Error& error) {
  if (permanent_error_) return;
  spdlog::error("uncommitted writes of an open file cannot be committed: {}", error.message);
  permanent_error_ = {ErrorCode::kIo, error.message};
  upload_queue_.clear();
  state_changed_.notify_all();
}

}  // namespace sparsefs::overlay
