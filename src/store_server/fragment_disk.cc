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

namespace sparsefs::store_server {
namespace {

constexpr size_t kIndexReadSize = 4 * kMiB;
constexpr std::array<uint8_t, kIndexEntrySize> kEmptyIndexEntry{};
constexpr uint64_t kMaxRecordSize = format::kMaxChunkSize + kPageSize;
constexpr uint64_t kMaxRunSize = 128 * kMiB;
constexpr uint64_t kRecordsPerRun = 256;  // A small commit must not wait for a large allocation.
constexpr uint64_t kRunSizeDivisor = 8;   // Bounds the unused space of a small store.
constexpr Duration kDataFileLockTimeout = std::chrono::minutes(1);

uint64_t round_down_to_page(uint64_t size) { return size / kPageSize * kPageSize; }
uint64_t round_up_to_page(uint64_t size) { return round_down_to_page(size + kPageSize - 1); }
uint64_t get_extent_size(const store::FragmentId& id) { return round_up_to_page(id.get_record_size()); }

// Sorts before every fragment of the chunk.
store::FragmentId make_lower_bound(const format::ChunkKey& key) { return {{{key, 0}, {}}, 0}; }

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
      change_token_((uint64_t{std::random_device{}()} << 31) + 1) {}

Result<std::unique_ptr<FragmentDisk>> FragmentDisk::open(const std::filesystem::path& directory, uint64_t capacity,
                                                         Duration timeout) {
  std::unique_ptr<FragmentDisk> disk(
      new FragmentDisk(directory, TRY(File::open(directory / "index", O_RDWR | O_CREAT)), capacity, timeout));
  for (size_t index = 0; index < kDataFileCount; ++index) {
    File file = TRY(File::open(directory / get_data_file_name(index), O_RDWR | O_CREAT));
    // The writes of a killed process may still be in flight. They hold its lock, and must end before space is reused.
    TRY(file.lock(make_deadline(kDataFileLockTimeout)));
    std::ignore = ::fcntl(file.descriptor(), F_SETFL, O_DIRECT);  // Only an optimization; old tmpfs refuses it.
    disk->data_files_.emplace_back(std::move(file));
  }
  TRY(TRY(File::open(directory, O_RDONLY | O_DIRECTORY)).sync());
  TRY(disk->load_entries(TRY(disk->read_index())));
  disk->writer_ = TRY(AsyncWriter::create([self = disk.get()] { self->commit_batch(); }));
  return disk;
}

Result<std::vector<FragmentDisk::Entry>> FragmentDisk::read_index() {
  const off_t file_size = ::lseek(index_file_.file().descriptor(), 0, SEEK_END);
  if (file_size < 0) return make_system_error("cannot get the size of the fragment index");
  const uint64_t slot_count = file_size / kIndexEntrySize;
  std::vector<Entry> entries;
  entries.reserve(slot_count);
  const Buffer buffer = Buffer::allocate(kIndexReadSize);
  MutexLock lock(mutex_);
  slot_allocator_ = ExtentAllocator(slot_count);
  for (uint64_t slot = 0; slot < slot_count; ++slot) {
    const uint64_t offset = slot * kIndexEntrySize;
    if (offset % kIndexReadSize == 0) {
      TRY(index_file_.file().read_at(offset, buffer.span().first(std::min(kIndexReadSize, file_size - offset))));
    }
    const ByteSpan bytes = buffer.span().subspan(offset % kIndexReadSize, kIndexEntrySize);
    if (std::ranges::equal(bytes, kEmptyIndexEntry)) {
      slot_allocator_.release({slot, 1});
      continue;
    }
    if (const std::optional<IndexEntry> entry = decode_index_entry(bytes)) {
      entries.emplace_back(entry->id, Location{.offset = entry->offset,
                                               .slot = static_cast<uint32_t>(slot),
                                               .file_index = entry->file_index,
                                               .is_damaged = entry->is_damaged});
    } else {
      spdlog::warn("entry {} of the fragment index is damaged; repair will rebuild its fragment", slot);
      slot_allocator_.release({slot, 1});
    }
  }
  return entries;
}

Status FragmentDisk::load_entries(std::vector<Entry> entries) {
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(entry.second.file_index, entry.second.offset); });
  std::array<RangeSet, kDataFileCount> used_ranges;
  std::array<uint64_t, kDataFileCount> file_sizes{};
  for (size_t index = 0; index < kDataFileCount; ++index) {
    const off_t size = ::lseek(data_files_[index].file().descriptor(), 0, SEEK_END);
    if (size < 0) return make_system_error("cannot get the size of a data file");
    file_sizes[index] = size;
  }
  std::vector<Entry> rejected;
  size_t accepted_count = 0;
  for (const Entry& entry : entries) {
    const auto& [id, location] = entry;
    const ByteRange extent{location.offset, get_extent_size(id)};
    // An entry past the end of its file belongs to a data file that was deleted or truncated.
    if (extent.end() > file_sizes[location.file_index] || used_ranges[location.file_index].overlaps(extent)) {
      rejected.push_back(entry);
      continue;
    }
    used_ranges[location.file_index].assign(extent, {});
    entries[accepted_count++] = entry;
  }
  entries.erase(entries.begin() + accepted_count, entries.end());
  std::ranges::sort(entries, std::less(), &Entry::first);  // Appending to the map avoids its cache misses.
  for (auto& [id, location] : entries) {
    MutexLock lock(mutex_);
    damaged_count_ += location.is_damaged;
    // A crash while a fragment is being replaced leaves two entries.
    if (!locations_.empty() && locations_.rbegin()->first == id) {
      if (Location& kept = locations_.rbegin()->second; kept.is_damaged) std::swap(kept, location);
      damaged_count_ -= location.is_damaged;
      used_ranges[location.file_index].erase({location.offset, get_extent_size(id)});
      rejected.emplace_back(id, location);
      continue;
    }
    locations_.emplace_hint(locations_.end(), id, location);
    used_bytes_ += get_extent_size(id);
    has_chunks_without_parity_ |= id.layout.scheme.parity_fragments == 0;
    ++allocated_record_count_;
  }
  // This sync also covers entries that a killed process wrote or cleared, before their space is reused.
  TRY(clear_index_entries(rejected));
  MutexLock lock(mutex_);
  for (const auto& [id, location] : rejected) slot_allocator_.release({location.slot, 1});
  for (size_t index = 0; index < kDataFileCount; ++index) {
    data_allocators_[index] = ExtentAllocator(2 * kMaxDataOffset);
    for (const ByteRange gap : used_ranges[index].find_gaps({0, 2 * kMaxDataOffset})) {
      data_allocators_[index].release(gap);
      if (gap.end() < 2 * kMaxDataOffset) {
        punch_hole(index, gap);
      } else if (::ftruncate(data_files_[index].file().descriptor(), gap.offset) != 0) {
        return make_system_error("cannot truncate a data file");
      }
    }
  }
  return {};
}

Result<FragmentDisk::Reservation> FragmentDisk::reserve_space(const store::FragmentId& id) {
  const uint64_t size = get_extent_size(id);
  Reservation reservation;
  TRY(health_.check_usable());
  MutexLock lock(mutex_);
  if (is_read_only_) return make_error(ErrorCode::kReadOnly, "the node is draining or removed");
  if (capacity_ > 0 && used_bytes_ + size > capacity_) {
    return make_error(ErrorCode::kNoSpace, "the node has reached its capacity of {} bytes", capacity_);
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
  has_chunks_without_parity_ |= id.layout.scheme.parity_fragments == 0;
  ++allocated_record_count_;
  ++pending_write_count_;
  run_.last_write_time = SteadyClock::now();
  reservation.location = {run_.range.offset, ++write_count_, run_.last_write_time,
                          static_cast<uint32_t>(slot_allocator_.allocate(1)), run_.file_index};
  run_.range = {run_.range.offset + size, run_.range.length - size};
  return reservation;
}

void FragmentDisk::trim_if_idle(Duration idle_time) {
  Run run;
  {
    MutexLock lock(mutex_);
    if (SteadyClock::now() - run_.last_write_time < idle_time) return;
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

void FragmentDisk::start_write(const store::FragmentId& id, const Buffer& record, WriteCallback callback) {
  CHECK(record.size() == id.get_record_size());
  const Result<Reservation> reservation = reserve_space(id);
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
  request.on_completion = [this, entry = Entry(id, location), callback = std::move(callback),
                           operation = health_.begin_operation()](Status status) mutable {
    batch_.emplace_back(entry, std::move(callback), std::move(status), std::move(operation));
  };
  writer_->submit_write(std::move(request));
}

void FragmentDisk::commit_batch() {
  std::vector<PendingWrite> writes = std::exchange(batch_, {});
  sync_records(writes);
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
  const Status status = sync_file(index_file_).and_then([this] { return check_files(); });
  for (PendingWrite& write : indexed_writes) {
    write.status = status;  // After a failure the entry may be durable, so the space stays reserved.
    status ? publish_write(std::move(write)) : finish_write(std::move(write));
  }
}

void FragmentDisk::sync_records(std::span<PendingWrite> writes) {
  std::vector<size_t> file_indexes;
  for (const PendingWrite& write : writes) {
    const size_t file_index = write.entry.second.file_index;
    if (write.status && !std::ranges::contains(file_indexes, file_index)) file_indexes.push_back(file_index);
  }
  const Status status = commit_pool_.run_parallel(
      file_indexes.size(), kDataFileCount, [&](size_t index) { return sync_file(data_files_[file_indexes[index]]); });
  for (PendingWrite& write : writes) {
    if (write.status) write.status = status;
  }
}

Status FragmentDisk::write_index_entry(const Entry& entry) const {
  const auto& [id, location] = entry;
  return index_file_.file().write_at(
      uint64_t{location.slot} * kIndexEntrySize,
      encode_index_entry({id, location.offset, location.file_index, location.is_damaged}));
}

void FragmentDisk::store_damage_mark(const store::FragmentId& id) {
  if (!has_durable_marks_) return;
  const DiskHealth::Operation operation = health_.begin_operation();
  {
    MutexLock index_lock(index_mutex_);
    Location location;
    if (MutexLock lock(mutex_); locations_.contains(id)) location = locations_.at(id);
    if (!location.is_damaged) return;
    if (const Status status = write_index_entry({id, location}); !status) return health_.record_error(status.error());
  }
  std::ignore = sync_file(index_file_);  // `health_` has the error.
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
  std::vector<Entry> replaced;
  {
    MutexLock lock(mutex_);
    ++change_token_;
    if (const auto [entry, is_new] = locations_.insert(write.entry); !is_new) {
      damaged_count_ -= entry->second.is_damaged;
      replaced.emplace_back(entry->first, std::exchange(entry->second, write.entry.second));
    }
  }
  if (replaced.empty()) return finish_write(std::move(write));
  commit_pool_.submit([this, write = std::move(write), replaced = std::move(replaced)]() mutable {
    write.status = clear_index_entries(replaced);
    if (write.status) release_space(replaced);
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
  Result<store::FragmentRecord> record;
  std::optional<Location> location;
  while (true) {
    {
      MutexLock lock(mutex_);
      const auto entry = locations_.find(id);
      if (entry == locations_.end()) return make_error(ErrorCode::kNotFound, "no such fragment");
      // A read that raced with a removal or a replacement proves no damage.
      if (location && location->generation == entry->second.generation) {
        if (std::exchange(entry->second.is_damaged, true))
          return make_error(ErrorCode::kCorrupt, "{}", record.error().message);
        ++damaged_count_;
        ++change_token_;
        break;
      }
      location = entry->second;
    }
    record = read_record(id, *location, range);
    if (record) return record;
  }
  spdlog::warn("found a damaged fragment: {}", record.error().message);
  store_damage_mark(id);
  return make_error(ErrorCode::kCorrupt, "{}", record.error().message);
}

Result<uint64_t> FragmentDisk::remove(std::span<const store::FragmentId> ids) {
  std::vector<Entry> entries;
  uint64_t byte_count = 0;
  for (const store::FragmentId& id : ids) {
    MutexLock lock(mutex_);
    if (const auto entry = locations_.extract(id)) {
      entries.emplace_back(id, entry.mapped());
      damaged_count_ -= entry.mapped().is_damaged;
      byte_count += get_extent_size(id);
      ++change_token_;
    }
  }
  if (entries.empty()) return 0;
  trim_if_idle(Duration::zero());  // The run was sized for the bytes stored before this removal.
  TRY(clear_index_entries(entries));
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

Status FragmentDisk::sync_file(SyncedFile& file) {
  const DiskHealth::Operation operation = health_.begin_operation();
  const Status status = file.sync();
  if (status) return {};
  health_.record_failure("the disk has failed: " + status.error().message);
  return health_.check_not_failed();
}

Status FragmentDisk::clear_index_entries(std::span<const Entry> entries) {
  for (const auto& [id, location] : entries) {
    const DiskHealth::Operation operation = health_.begin_operation();
    MutexLock index_lock(index_mutex_);
    const Status status = index_file_.file().write_at(uint64_t{location.slot} * kIndexEntrySize, kEmptyIndexEntry);
    if (!status) health_.record_error(status.error());
    TRY(status);
  }
  return sync_file(index_file_);
}

void FragmentDisk::release_space(std::span<const Entry> entries) {
  std::array<RangeSet, kDataFileCount> ranges;
  for (const auto& [id, location] : entries)
    ranges[location.file_index].assign({location.offset, get_extent_size(id)}, {});
  std::ignore = punch_pool_.run_parallel(kDataFileCount, entries.size(), [&](size_t index) -> Status {
    ranges[index].visit({0, UINT64_MAX}, [&](ByteRange range, Covered) {
      punch_hole(index, range);
      MutexLock lock(mutex_);
      data_allocators_[index].release(range);
      used_bytes_ -= range.length;
    });
    return {};
  });
  for (const auto& [id, location] : entries) {
    MutexLock lock(mutex_);
    slot_allocator_.release({location.slot, 1});
    --allocated_record_count_;
  }
}

// After a failure the range is still reused; it only is not returned to the filesystem.
void FragmentDisk::punch_hole(size_t file_index, ByteRange range) const {
  const DiskHealth::Operation operation = health_.begin_operation();
  if (::fallocate(data_files_[file_index].file().descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset,
                  range.length) != 0) {
    spdlog::debug("{}", make_system_error("cannot punch a hole").error().message);
  }
}

store::StoredFragment FragmentDisk::describe_fragment(const store::FragmentId& id, const Location& location) const {
  return {id, location.is_damaged || health_.has_failed(),
          location.generation == 0 ? Duration::max()
                                   : std::chrono::floor<Duration>(SteadyClock::now() - location.write_time)};
}

std::vector<store::StoredFragment> FragmentDisk::locate(const format::ChunkKey& key) const {
  std::vector<store::StoredFragment> fragments;
  MutexLock lock(mutex_);
  for (auto it = locations_.lower_bound(make_lower_bound(key));
       it != locations_.end() && it->first.layout.chunk.key == key; ++it) {
    fragments.push_back(describe_fragment(it->first, it->second));
  }
  return fragments;
}

std::vector<store::StoredFragment> FragmentDisk::list(store::GroupRange groups) const {
  std::vector<store::StoredFragment> fragments;
  if (groups.begin >= store::kGroupCount) return fragments;
  const Hash first_id{{static_cast<uint8_t>(groups.begin >> 8), static_cast<uint8_t>(groups.begin)}};
  MutexLock lock(mutex_);
  for (auto it = locations_.lower_bound(make_lower_bound({0, first_id}));
       it != locations_.end() && store::get_placement_group(it->first.layout.chunk.key.id) < groups.end; ++it) {
    fragments.push_back(describe_fragment(it->first, it->second));
  }
  return fragments;
}

DiskUsage FragmentDisk::get_usage() const {
  const bool is_hung = health_.is_hung();
  const Status health_status = health_.check_usable();
  struct statvfs filesystem{};
  const bool has_filesystem = !is_hung && ::fstatvfs(index_file_.file().descriptor(), &filesystem) == 0;
  uint64_t available_bytes = has_filesystem ? filesystem.f_bavail * filesystem.f_frsize : 0;
  MutexLock lock(mutex_);
  if (capacity_ > 0) available_bytes = std::min(available_bytes, capacity_ - std::min(capacity_, used_bytes_));
  return {used_bytes_ + available_bytes,
          used_bytes_,
          available_bytes,
          allocated_record_count_,
          damaged_count_,
          health_status && !is_read_only_ && available_bytes >= kMaxRecordSize,
          change_token_ + health_.has_failed(),  // A failure makes list() report every fragment as damaged.
          health_status ? "" : health_status.error().message,
          is_hung,
          has_chunks_without_parity_};
}

void FragmentDisk::set_read_only(bool is_read_only) {
  MutexLock lock(mutex_);
  is_read_only_ = is_read_only;
}

}  // namespace sparsefs::store_server
