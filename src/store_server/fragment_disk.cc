#include "store_server/fragment_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <random>

#include "base/range_map.h"
#include "store_server/index_loader.h"
#include "store_server/preallocated_file.h"

namespace sparsefs::store_server {
namespace {

constexpr uint64_t kMaxRecordSize = format::kMaxChunkSize + kPageSize;
constexpr uint64_t kMaxRunSize = 128 * kMiB;
constexpr uint64_t kRecordsPerRun = 256;  // A small commit must not wait for a large allocation.
constexpr uint64_t kRunSizeDivisor = 8;   // Bounds the unused space of a small store.
constexpr Duration kDataFileLockTimeout = std::chrono::minutes(1);

uint64_t round_down_to_page(uint64_t size) { return size / kPageSize * kPageSize; }
uint64_t round_up_to_page(uint64_t size) { return round_down_to_page(size + kPageSize - 1); }

std::string get_data_file_name(size_t index) { return std::format("data.{}", index); }

// False only on evidence, since the consequence is permanent.
bool is_file_at_path(const File& file, const std::filesystem::path& path) {
  struct stat linked{};
  if (::stat(path.c_str(), &linked) != 0) return errno != ENOENT && errno != ENOTDIR && errno != EIO;
  struct stat opened{};
  return ::fstat(file.descriptor(), &opened) != 0 || (opened.st_dev == linked.st_dev && opened.st_ino == linked.st_ino);
}

bool is_on_tmpfs(const File& file) {
  struct statfs filesystem{};
  return ::fstatfs(file.descriptor(), &filesystem) == 0 && filesystem.f_type == TMPFS_MAGIC;
}

// After a failure the range is still reused; it only is not returned to the filesystem.
void try_punch_hole(const File& file, ByteRange range) {
  if (::fallocate(file.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset, range.length) != 0) {
    spdlog::debug("{}", make_system_error("cannot punch a hole").error().message);
  }
}

// Direct I/O needs whole pages, so the end of the record is copied and padded.
std::array<Buffer, 2> pad_record(const Buffer& record) {
  const size_t head_size = round_down_to_page(record.size());
  const Buffer tail = Buffer::allocate(round_up_to_page(record.size()) - head_size);
  std::fill(std::ranges::copy(record.span().subspan(head_size), tail.data()).out, tail.data() + tail.size(), 0);
  return {record.slice(0, head_size), tail};
}

}  // namespace

FragmentDisk::FragmentDisk(std::filesystem::path directory, File index_file, uint64_t capacity, Duration timeout)
    : directory_(std::move(directory)),
      index_file_(std::move(index_file)),
      capacity_(capacity),
      // tmpfs locks the inode for every write, so there consecutive records must go to different files.
      uses_runs_(!is_on_tmpfs(index_file_.file())),
      health_(get_system_clock(), timeout),
      initial_change_token_((uint64_t{std::random_device{}()} << 31) + 1) {}

Result<std::unique_ptr<FragmentDisk>> FragmentDisk::open(const std::filesystem::path& directory, uint64_t capacity,
                                                         Duration timeout) {
  std::unique_ptr<FragmentDisk> disk(
      new FragmentDisk(directory, TRY(File::open(directory / "index", O_RDWR | O_CREAT)), capacity, timeout));
  disable_copy_on_write(disk->index_file_.file());
  for (size_t index = 0; index < kDataFileCount; ++index) {
    File file = TRY(File::open(directory / get_data_file_name(index), O_RDWR | O_CREAT));
    // The writes of a killed process may still be in flight. They hold its lock, and must end before space is reused.
    TRY(file.lock(make_deadline(kDataFileLockTimeout)));
    std::ignore = ::fcntl(file.descriptor(), F_SETFL, O_DIRECT);  // Only an optimization; old tmpfs refuses it.
    disk->data_files_.emplace_back(std::move(file));
  }
  TRY(TRY(File::open(directory, O_RDONLY | O_DIRECTORY)).sync());
  TRY(disk->load_entries());
  disk->writer_ = TRY(AsyncWriter::create([self = disk.get()] { self->commit_batch(); }));
  return disk;
}

Status FragmentDisk::load_entries() {
  std::array<uint64_t, kDataFileCount> file_sizes{};
  for (size_t index = 0; index < kDataFileCount; ++index) {
    const off_t size = ::lseek(data_files_[index].file().descriptor(), 0, SEEK_END);
    if (size < 0) return make_system_error("cannot get the size of a data file");
    file_sizes[index] = size;
  }
  LoadedSpace space = TRY(load_index(index_file_.file(), file_sizes, commit_pool_, index_));
  for (const uint32_t slot : space.rejected_slots) TRY(clear_index_slot(slot));
  // From here on, the index is read one entry at a time.
  ::posix_fadvise(index_file_.file().descriptor(), 0, 0, POSIX_FADV_RANDOM);
  // This sync also covers entries that a killed process wrote or cleared, before their space is reused.
  TRY(sync_file(index_file_, /*failure_count=*/0));
  TRY(punch_pool_.run_parallel(kDataFileCount, kDataFileCount, [&](size_t index) -> Status {
    const LoadedSpace::DataFile& file = space.data_files[index];
    ExtentAllocator allocator(file.end);
    for (const ByteRange gap : file.gaps) {
      allocator.release(gap);
      try_punch_hole(data_files_[index].file(), gap);
    }
    if (::ftruncate(data_files_[index].file().descriptor(), file.end) != 0)
      return make_system_error("cannot truncate a data file");
    MutexLock lock(mutex_);
    data_allocators_[index] = std::move(allocator);
    used_bytes_ += file.used_bytes;
    allocated_record_count_ += file.record_count;
    return {};
  }));
  MutexLock lock(mutex_);
  slot_allocator_ = std::move(space.slot_allocator);
  return {};
}

Result<FragmentDisk::Reservation> FragmentDisk::reserve_space(const store::FragmentId& id, uint64_t max_used_bytes) {
  const uint64_t size = round_up_to_page(id.get_record_size());
  Reservation reservation;
  TRY(health_.check_usable());
  MutexLock lock(mutex_);
  if (is_read_only_) return make_error(ErrorCode::kReadOnly, "the node is draining or removed");
  if (capacity_ > 0 && used_bytes_ + size > capacity_) {
    return make_error(ErrorCode::kNoSpace, "the node has reached its capacity of {} bytes", capacity_);
  }
  if (used_bytes_ + size > max_used_bytes) {
    return make_error(ErrorCode::kNoSpace, "the node's space above {} bytes is reserved", max_used_bytes);
  }
  if (run_.range.length < size) {
    const uint8_t file_index = (run_.file_index + 1) % kDataFileCount;
    const uint64_t max_length = std::clamp(round_down_to_page(used_bytes_ / kRunSizeDivisor), size,
                                           uses_runs_ ? std::min(size * kRecordsPerRun, kMaxRunSize) : size);
    const ByteRange range = data_allocators_[file_index].allocate_up_to(size, max_length);
    if (range.length > size) reservation.new_run_range = range;
    reservation.old_run = std::exchange(run_, {file_index, range});
  }
  used_bytes_ += size;
  ++allocated_record_count_;
  ++pending_write_count_;
  last_write_time_ = std::max(SteadyClock::now(), last_write_time_ + SteadyClock::duration(1));
  reservation.location = {run_.range.offset, last_write_time_, static_cast<uint32_t>(slot_allocator_.allocate(1)),
                          run_.file_index};
  run_.range = {run_.range.offset + size, run_.range.length - size};
  return reservation;
}

void FragmentDisk::trim_if_idle(Duration idle_time) {
  Run run;
  {
    MutexLock lock(mutex_);
    if (SteadyClock::now() - last_write_time_ < idle_time) return;
    run = run_;
    run_.range = {};
  }
  discard_run(run);
}

void FragmentDisk::discard_run(const Run& run) {
  if (run.range.length == 0) return;
  punch_hole(run.file_index, run.range);
  MutexLock lock(mutex_);
  data_allocators_[run.file_index].release(run.range);
}

void FragmentDisk::start_write(const store::FragmentId& id, const Buffer& record, WriteCallback callback,
                               uint64_t max_used_bytes) {
  CHECK(record.size() == id.get_record_size());
  const Result<Reservation> reservation = reserve_space(id, max_used_bytes);
  if (!reservation) return callback(std::unexpected(reservation.error()));
  const Location& location = reservation->location;
  const File& file = data_files_[location.file_index].file();
  AsyncWriter::Request request{&file, location.offset, pad_record(record)};
  if (reservation->new_run_range.length > 0 || reservation->old_run.range.length > 0) {
    request.prepare = [this, &file, range = reservation->new_run_range, old_run = reservation->old_run] {
      // Only an optimization. It changes no data, so other writes to the run may overtake it.
      if (range.length > 0) ::fallocate(file.descriptor(), 0, range.offset, range.length);
      discard_run(old_run);
    };
  }
  request.on_completion = [this, entry = IndexedFragment(id, location), callback = std::move(callback),
                           operation = health_.begin_operation(),
                           failure_count =
                               data_files_[location.file_index].get_failure_count()](Status status) mutable {
    batch_.emplace_back(entry, std::move(callback), std::move(status), std::move(operation), failure_count);
  };
  writer_->submit_write(std::move(request));
}

void FragmentDisk::commit_batch() {
  std::vector<PendingWrite> writes = std::exchange(batch_, {});
  sync_records(writes);
  const uint64_t failure_count = index_file_.get_failure_count();
  std::vector<PendingWrite> indexed_writes;
  for (PendingWrite& write : writes) {
    if (write.status) write.status = write_index_entry(write.entry);
    if (write.status) {
      indexed_writes.push_back(std::move(write));
      continue;
    }
    health_.record_error(write.status.error());
    commit_pool_.submit([this, write = std::move(write)]() mutable {
      release_space({&write.entry, 1});
      finish_write(std::move(write));
    });
  }
  if (indexed_writes.empty()) return;
  const Status status = sync_file(index_file_, failure_count).and_then([this] { return check_files(); });
  for (PendingWrite& write : indexed_writes) {
    write.status = status;  // After a failure the entry may be durable, so the space stays reserved.
    status ? publish_write(std::move(write)) : finish_write(std::move(write));
  }
}

void FragmentDisk::sync_records(std::span<PendingWrite> writes) {
  std::vector<size_t> file_indexes;
  std::array<uint64_t, kDataFileCount> failure_counts{};
  failure_counts.fill(UINT64_MAX);
  for (const PendingWrite& write : writes) {
    if (!write.status) continue;
    const size_t file_index = write.entry.location.file_index;
    if (!std::ranges::contains(file_indexes, file_index)) file_indexes.push_back(file_index);
    failure_counts[file_index] = std::min(failure_counts[file_index], write.failure_count);
  }
  const Status status = commit_pool_.run_parallel(file_indexes.size(), kDataFileCount, [&](size_t index) {
    return sync_file(data_files_[file_indexes[index]], failure_counts[file_indexes[index]]);
  });
  for (PendingWrite& write : writes) {
    if (write.status) write.status = status;
  }
}

Status FragmentDisk::write_index_entry(const IndexedFragment& entry) const {
  const Location& location = entry.location;
  return index_file_.file().write_at(
      uint64_t{location.slot} * kIndexEntrySize,
      encode_index_entry({entry.get_id(), location.offset, location.file_index, location.is_damaged}));
}

bool FragmentDisk::has_intact_index_entry(const store::FragmentId& id, const Location& location) const {
  const DiskHealth::Operation operation = health_.begin_read();
  const uint64_t offset = uint64_t{location.slot} * kIndexEntrySize;
  // A cached page would hide the damage. The kernel keeps a dirty one, which is about to replace the disk's.
  ::posix_fadvise(index_file_.file().descriptor(), round_down_to_page(offset), kPageSize, POSIX_FADV_DONTNEED);
  std::array<uint8_t, kIndexEntrySize> bytes{};
  if (!index_file_.file().read_at(offset, bytes)) return false;
  const std::optional<IndexEntry> entry = decode_index_entry(bytes);
  return entry && *entry == IndexEntry{id, location.offset, location.file_index, entry->is_damaged};
}

Status FragmentDisk::repair_index_entry(const store::FragmentId& id) {
  const std::optional<Location> checked = index_.find(id);
  if (!checked || has_intact_index_entry(id, *checked)) return {};
  const DiskHealth::Operation operation = health_.begin_operation();
  const uint64_t failure_count = index_file_.get_failure_count();
  Status status;
  {
    MutexLock index_lock(index_mutex_);
    std::optional<Location> location = index_.find(id);
    // A read that raced with a removal or a replacement proves no damage.
    if (!location || location->write_time != checked->write_time) return {};
    spdlog::warn("entry {} of the fragment index is damaged, and is written again", location->slot);
    location->is_damaged = location->is_damaged && has_durable_marks_;
    status = write_index_entry({id, *location});
  }
  if (status) status = sync_file(index_file_, failure_count);
  if (status) return {};
  health_.record_error(status.error());
  index_.mark_damaged(id, checked->write_time);
  return make_error(ErrorCode::kCorrupt, "the fragment's index entry is damaged: {}", status.error().message);
}

void FragmentDisk::store_damage_mark(const store::FragmentId& id) {
  if (!has_durable_marks_) return;
  const DiskHealth::Operation operation = health_.begin_operation();
  const uint64_t failure_count = index_file_.get_failure_count();
  {
    MutexLock index_lock(index_mutex_);
    const Location location = index_.find(id).value_or(Location());
    if (!location.is_damaged) return;
    if (const Status status = write_index_entry({id, location}); !status) return health_.record_error(status.error());
  }
  std::ignore = sync_file(index_file_, failure_count);  // `health_` has the error.
}

void FragmentDisk::enable_durable_marks() {
  if (has_durable_marks_.exchange(true) || get_usage().damaged_fragment_count == 0) return;
  for (uint32_t group = 0; group < store::kGroupCount; ++group) {
    for (const store::StoredFragment& fragment : list({group, group + 1})) {
      if (fragment.is_damaged) store_damage_mark(fragment.id);
    }
  }
}

void FragmentDisk::publish_write(PendingWrite write) {
  const std::optional<IndexedFragment> replaced = index_.insert(write.entry);
  if (!replaced) return finish_write(std::move(write));
  commit_pool_.submit([this, write = std::move(write), replaced = *replaced]() mutable {
    write.status = clear_index_entries({&replaced, 1});
    if (write.status) release_space({&replaced, 1});
    finish_write(std::move(write));
  });
}

void FragmentDisk::finish_write(PendingWrite write) {
  write.operation.reset();
  std::exchange(write.callback, nullptr)(std::move(write.status));
  MutexLock lock(mutex_);
  if (--pending_write_count_ == 0) writes_finished_.notify_all();
}

void FragmentDisk::wait_for_writes() {
  MutexLock lock(mutex_);
  while (pending_write_count_ > 0) writes_finished_.wait(mutex_);
}

Result<store::FragmentRecord> FragmentDisk::read_record(const store::FragmentId& id, const Location& location,
                                                        ByteRange range) const {
  const DiskHealth::Operation operation = health_.begin_read();
  const auto read_bytes = [&](uint64_t begin, uint64_t end) -> Result<Buffer> {
    const uint64_t aligned_begin = round_down_to_page(begin);
    const Buffer pages = Buffer::allocate(round_up_to_page(end) - aligned_begin);
    TRY(data_files_[location.file_index].file().read_at(location.offset + aligned_begin, pages.span()));
    return pages.slice(begin - aligned_begin, end - begin);
  };
  store::FragmentRecord record;
  if (range.end() == id.get_payload_size()) {
    record = TRY(store::split_record(id, TRY(read_bytes(range.offset, id.get_record_size()))));
  } else {
    record.payload = TRY(read_bytes(range.offset, range.end()));
    record.trailer = TRY(read_bytes(id.get_payload_size(), id.get_record_size()));
  }
  TRY(store::verify_record(id, range, record));
  return record;
}

Result<store::FragmentRecord> FragmentDisk::read(const store::FragmentId& id, ByteRange range) {
  std::optional<Location> location = index_.find(id);
  while (location) {
    Result<store::FragmentRecord> record = read_record(id, *location, range);
    if (record) return record;
    const SteadyClock::time_point write_time = location->write_time;
    if (index_.mark_damaged(id, write_time)) {
      spdlog::warn("found a damaged fragment: {}", record.error().message);
      store_damage_mark(id);
    }
    // A read that raced with a removal or a replacement proves no damage.
    location = index_.find(id);
    if (location && location->write_time == write_time)
      return make_error(ErrorCode::kCorrupt, "{}", record.error().message);
  }
  return make_error(ErrorCode::kNotFound, "no such fragment");
}

Result<uint64_t> FragmentDisk::remove(std::span<const store::FragmentId> ids, uint64_t sweep_sequence) {
  std::vector<IndexedFragment> entries;
  uint64_t byte_count = 0;
  for (const store::FragmentId& id : ids) {
    if (const std::optional<IndexedFragment> entry = index_.erase(id, sweep_sequence)) {
      entries.push_back(*entry);
      byte_count += entry->get_extent().length;
    }
  }
  if (entries.empty()) return 0;
  trim_if_idle(Duration::zero());  // The run was sized for the bytes stored before this removal.
  Status status = clear_index_entries(entries);
  if (has_error_code(status, ErrorCode::kNoSpace)) {
    // A copy-on-write filesystem needs free blocks for the index. After a crash here, these entries fail their
    // checksums.
    for (const IndexedFragment& entry : entries) punch_hole(entry.location.file_index, entry.get_extent());
    std::ignore = ::syncfs(index_file_.file().descriptor());
    status = clear_index_entries(entries);
  }
  TRY(std::move(status));
  release_space(entries);
  return byte_count;
}

Status FragmentDisk::check_files() {
  const DiskHealth::Operation operation = health_.begin_operation();
  bool has_all_files = is_file_at_path(index_file_.file(), directory_ / "index");
  for (size_t index = 0; index < kDataFileCount && has_all_files; ++index) {
    has_all_files = is_file_at_path(data_files_[index].file(), directory_ / get_data_file_name(index));
  }
  if (!has_all_files) health_.record_failure("files in store_node.data_directory were deleted, moved or unmounted");
  return health_.check_not_failed();
}

Status FragmentDisk::probe_disk() {
  TRY(check_files());
  return probe_file_.probe_disk();
}

Status FragmentDisk::sync_file(SyncedFile& file, uint64_t failure_count) {
  const DiskHealth::Operation operation = health_.begin_operation();
  Status status = file.sync(failure_count);
  if (status || status.error().code == ErrorCode::kNoSpace) return status;  // What was synced before is intact.
  health_.record_failure("the disk has failed: " + status.error().message);
  return health_.check_not_failed();
}

Status FragmentDisk::clear_index_slot(uint32_t slot) {
  const DiskHealth::Operation operation = health_.begin_operation();
  MutexLock index_lock(index_mutex_);
  Status status = index_file_.file().write_at(uint64_t{slot} * kIndexEntrySize, kEmptyIndexEntry);
  if (!status) health_.record_error(status.error());
  return status;
}

Status FragmentDisk::clear_index_entries(std::span<const IndexedFragment> entries) {
  const uint64_t failure_count = index_file_.get_failure_count();
  for (const IndexedFragment& entry : entries) TRY(clear_index_slot(entry.location.slot));
  return sync_file(index_file_, failure_count);
}

void FragmentDisk::release_space(std::span<const IndexedFragment> entries) {
  std::array<RangeSet, kDataFileCount> ranges;
  for (const IndexedFragment& entry : entries) ranges[entry.location.file_index].assign(entry.get_extent(), {});
  std::ignore = punch_pool_.run_parallel(kDataFileCount, entries.size(), [&](size_t index) -> Status {
    ranges[index].visit({0, UINT64_MAX}, [&](ByteRange range, Covered) {
      punch_hole(index, range);
      MutexLock lock(mutex_);
      data_allocators_[index].release(range);
      used_bytes_ -= range.length;
    });
    return {};
  });
  for (const IndexedFragment& entry : entries) {
    MutexLock lock(mutex_);
    slot_allocator_.release({entry.location.slot, 1});
    --allocated_record_count_;
  }
}

void FragmentDisk::punch_hole(size_t file_index, ByteRange range) const {
  const DiskHealth::Operation operation = health_.begin_operation();
  try_punch_hole(data_files_[file_index].file(), range);
}

std::vector<store::StoredFragment> FragmentDisk::apply_disk_failure(
    std::vector<store::StoredFragment> fragments) const {
  if (!health_.has_failed()) return fragments;
  for (store::StoredFragment& fragment : fragments) fragment.is_damaged = true;
  return fragments;
}

std::vector<store::StoredFragment> FragmentDisk::locate(const format::ChunkKey& key) const {
  return apply_disk_failure(index_.locate_chunk(key));
}

std::vector<store::StoredFragment> FragmentDisk::list(store::GroupRange groups) const {
  return apply_disk_failure(index_.list_groups(groups));
}

store::CellListing FragmentDisk::list_cells(const store::CellListRequest& request) const {
  store::CellListing listing;
  for (const store::GroupCells cells : request.cells) index_.append_cells(cells, request.sweep_cutoff, listing);
  listing.fragments = apply_disk_failure(std::move(listing.fragments));
  return listing;
}

std::vector<IndexSummary> FragmentDisk::summarize_group(uint32_t group, bool is_by_cell,
                                                        std::span<const uint64_t> sweep_cutoffs) const {
  std::vector<IndexSummary> summaries = is_by_cell ? index_.summarize_cells(group, sweep_cutoffs)
                                                   : std::vector{index_.summarize_group(group, sweep_cutoffs)};
  if (!health_.has_failed()) return summaries;
  // Like a damaged fragment, a failed disk adds a random term that nothing cancels.
  for (IndexSummary& summary : summaries) {
    if (summary.shapes.empty()) continue;
    for (uint64_t& digest : summary.digests) digest += initial_change_token_;
  }
  return summaries;
}

DiskUsage FragmentDisk::get_usage() const {
  const bool is_hung = health_.is_hung();
  const Status health_status = health_.check_usable();
  struct statvfs filesystem{};
  const bool has_filesystem = !is_hung && ::fstatvfs(index_file_.file().descriptor(), &filesystem) == 0;
  uint64_t available_bytes = has_filesystem ? filesystem.f_bavail * filesystem.f_frsize : 0;
  const FragmentIndex::Counters counters = index_.get_counters();
  MutexLock lock(mutex_);
  if (capacity_ > 0) available_bytes = std::min(available_bytes, capacity_ - std::min(capacity_, used_bytes_));
  return {used_bytes_ + available_bytes, used_bytes_, available_bytes, allocated_record_count_, counters.damaged_count,
          health_status && !is_read_only_ && available_bytes >= kMaxRecordSize,
          // A failure makes list() report every fragment as damaged.
          initial_change_token_ + counters.change_count + health_.has_failed(),
          health_status ? "" : health_status.error().message, is_hung, counters.has_chunks_without_parity};
}

void FragmentDisk::set_read_only(bool is_read_only) {
  MutexLock lock(mutex_);
  is_read_only_ = is_read_only;
}

}  // namespace sparsefs::store_server
