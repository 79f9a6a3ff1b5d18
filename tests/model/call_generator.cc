#include "model/call_generator.h"

#include <fcntl.h>

#include "support/sample_bytes.h"

namespace sparsefs::model {
namespace {

constexpr size_t kMaxProcessCount = 5;
constexpr size_t kMaxHandleCount = 5;
constexpr uint64_t kMaxOffsetUnits = 120;
constexpr Duration kProgressTimeout = std::chrono::minutes(2);

uint64_t get_size(const CheckedHandle& handle) { return handle.open_file.model.get_contents().size(); }

}  // namespace

void CallGenerator::run_random_call() {
  using Call = void (CallGenerator::*)();
  static constexpr std::array<std::pair<Call, uint64_t>, 19> kPercentages{{
      {&CallGenerator::open_file, 12},
      {&CallGenerator::write_ranges, 18},
      {&CallGenerator::truncate_file, 5},
      {&CallGenerator::punch_hole, 2},
      {&CallGenerator::clone_range, 3},
      {&CallGenerator::map_or_unmap_file, 3},
      {&CallGenerator::store_range, 4},
      {&CallGenerator::read_range, 5},
      {&CallGenerator::sync_file, 7},
      {&CallGenerator::close_descriptor, 9},
      {&CallGenerator::duplicate_descriptor, 3},
      {&CallGenerator::fork_process, 5},
      {&CallGenerator::take_lock, 2},
      {&CallGenerator::rename_file, 1},
      {&CallGenerator::kill_closing_process, 1},
      {&CallGenerator::end_process, 7},
      {&CallGenerator::release_handles, 7},
      {&CallGenerator::resume_flush, 4},
      {&CallGenerator::run_delta_cycle, 2},
  }};
  uint64_t remainder = random_.draw_below(100);
  for (const auto& [call, percent] : kPercentages) {
    if (remainder < percent) return (this->*call)();
    remainder -= percent;
  }
}

void CallGenerator::save_file(CheckedFile& file, int open_flags) {
  const ProcessId process_id = host_.start_process();
  CheckedHandle* handle = host_.open_file(process_id, file, open_flags);
  if (handle != nullptr && !handle->open_file.has_unknown_contents) {
    write_ranges_to({process_id, handle});
    host_.flush_file(process_id, *handle, /*is_close=*/true);
  }
  host_.end_process(process_id, ProcessState::kExiting);
  if (handle != nullptr) host_.release_handle(*handle);
}

void CallGenerator::run_delta_cycle() { save_file(files_[random_.draw_below(files_.size())], O_RDWR); }

void CallGenerator::read_files() {
  for (CheckedHandle* handle : host_.list_handles()) host_.read_range(*handle, {0, get_size(*handle) + 1});
}

void CallGenerator::require_progress() {
  while (host_.count_suspended_flushes() > 0) host_.resume_flush(0);
  for (CheckedHandle* handle : host_.list_handles()) {
    const Deadline deadline = make_deadline(kProgressTimeout);
    const auto retry_call = [&](const auto& call) {
      const CheckedOpenFile& file = handle->open_file;
      while (handle->model.is_usable() && !file.may_fail_permanently() && !file.model.has_lost_stores() && !call()) {
        require_rule(SteadyClock::now() < deadline, "availability", "a call still fails after the faults have ended");
        std::this_thread::sleep_for(Duration(10));
      }
    };
    if (!handle->model.is_writable || handle->model.descriptors.empty() || random_.draw_percent(50)) continue;
    const ProcessId process_id = *handle->model.descriptors.begin();
    const auto sync_handle = [&] { return host_.flush_file(process_id, *handle, /*is_close=*/false); };
    if (handle->open_file.model.may_be_abandoned()) retry_call(sync_handle);
    const uint64_t offset = handle->model.is_appending ? get_size(*handle) : 0;
    retry_call(
        [&] { return host_.write_range(process_id, *handle, offset, draw_bytes(1), /*is_on_main_thread=*/true); });
    retry_call(sync_handle);
  }
}

void CallGenerator::end_processes() {
  while (!host_.list_processes().empty()) end_process();
  for (CheckedHandle* handle : host_.list_handles()) host_.release_handle(*handle);
}

std::optional<CallGenerator::Descriptor> CallGenerator::draw_descriptor(Access access) {
  std::vector<Descriptor> descriptors;
  for (CheckedHandle* handle : host_.list_handles()) {
    if (access == Access::kChange && (!handle->model.is_writable || handle->open_file.has_unknown_contents)) continue;
    if (handle->model.is_revoked && access == Access::kChange && random_.draw_percent(80)) continue;
    for (const ProcessId process_id : handle->model.descriptors) descriptors.push_back({process_id, handle});
  }
  return descriptors.empty() ? std::nullopt : std::optional(random_.draw_element(descriptors));
}

std::optional<ProcessId> CallGenerator::draw_process() {
  const std::vector<ProcessId> ids = host_.list_processes();
  return ids.empty() ? std::nullopt : std::optional(random_.draw_element(ids));
}

ByteRange CallGenerator::draw_range(uint64_t offset_limit) {
  const uint64_t max_length = (random_.draw_percent(70) ? 4 : 40) * settings_.unit_size;
  return {random_.draw_below(offset_limit), random_.draw_between(1, max_length)};
}

Bytes CallGenerator::draw_bytes(uint64_t length) {
  // Short writes are never compressed, and only random bytes tell them apart.
  const uint64_t seed = random_.draw_below(UINT64_MAX);
  const Buffer samples =
      length < kKiB ? make_sample_bytes(SampleKind::kRandom, length, seed) : make_mixed_bytes(length, 2 * length, seed);
  Bytes bytes(as_string_view(samples.span()));
  std::ranges::replace(bytes, '\0', '\1');
  return bytes;
}

// Without faults the timeouts are long, and a suspended flush would block the other calls.
std::optional<size_t> CallGenerator::draw_suspension_point() {
  if (!settings_.host.has_faults || random_.draw_percent(70)) return std::nullopt;
  return random_.draw_below(random_.draw_percent(50) ? 2 : 10);
}

void CallGenerator::open_file() {
  if (host_.list_handles().size() >= kMaxHandleCount) return close_descriptor();
  const size_t process_count = host_.list_processes().size();
  const bool starts_process = process_count == 0 || (process_count < kMaxProcessCount && random_.draw_percent(60));
  const ProcessId process_id = starts_process ? host_.start_process() : *draw_process();
  const int flags = random_.draw_element(
      std::array{O_RDONLY, O_RDWR, O_RDWR, O_RDWR, O_RDWR, O_WRONLY, O_WRONLY | O_TRUNC, O_WRONLY | O_APPEND});
  host_.open_file(process_id, files_[random_.draw_below(files_.size())], flags);
}

void CallGenerator::write_ranges() {
  const auto descriptor = draw_descriptor(Access::kChange);
  descriptor ? write_ranges_to(*descriptor) : open_file();
}

void CallGenerator::write_ranges_to(const Descriptor& descriptor) {
  CheckedHandle& handle = *descriptor.handle;
  const uint64_t offset_limit = kMaxOffsetUnits * settings_.unit_size;
  const bool appends = random_.draw_percent(settings_.append_percent) && get_size(handle) < 2 * offset_limit;
  const bool is_on_main_thread = random_.draw_percent(40);
  for (uint64_t count = random_.draw_between(1, random_.draw_percent(70) ? 2 : 10); count > 0; --count) {
    ByteRange range = draw_range(offset_limit);
    if (appends) range.offset = get_size(handle);
    Bytes bytes = draw_bytes(range.length);
    if (random_.draw_percent(10)) {  // A chunk that the base may have already.
      range.offset -= range.offset % settings_.host.overlay_options.chunk_size;
      const Bytes& contents = handle.open_file.model.get_contents();
      if (range.offset < contents.size()) bytes = contents.substr(range.offset, 32 * settings_.unit_size);
    }
    if (handle.model.is_appending) range.offset = get_size(handle);
    if (range.offset > 4 * offset_limit) return;
    if (!host_.write_range(descriptor.process_id, handle, range.offset, bytes, is_on_main_thread)) return;
  }
}

void CallGenerator::truncate_file() {
  const auto descriptor = draw_descriptor(Access::kChange);
  if (!descriptor) return;
  const uint64_t size = random_.draw_percent(25) ? 0 : random_.draw_below(kMaxOffsetUnits * settings_.unit_size);
  // With an unknown committed size, the model cannot tell whether such a call is a change.
  const CheckedOpenFile& file = descriptor->handle->open_file;
  const bool is_base_unknown = file.model.has_unconfirmed_commit() || file.has_unknown_contents;
  if (size > 0 && size == get_size(*descriptor->handle) && is_base_unknown) return;
  if (size > 0 && descriptor->handle->model.is_usable() && random_.draw_percent(25)) {
    return host_.truncate_by_path(*draw_process(), *descriptor->handle, size);
  }
  host_.truncate_file(descriptor->process_id, *descriptor->handle, size);
}

void CallGenerator::punch_hole() {
  const auto descriptor = draw_descriptor(Access::kChange);
  if (!descriptor || get_size(*descriptor->handle) == 0) return;
  host_.punch_hole(descriptor->process_id, *descriptor->handle, draw_range(get_size(*descriptor->handle)));
}

void CallGenerator::clone_range() {
  const auto source = draw_descriptor(Access::kAny);
  const auto target = draw_descriptor(Access::kChange);
  if (!source || !target || !source->handle->model.is_usable() || get_size(*source->handle) == 0) return;
  if (source->handle->open_file.has_unknown_contents || target->handle->model.is_appending) return;
  host_.clone_range(target->process_id, *source->handle, draw_range(get_size(*source->handle)), *target->handle,
                    random_.draw_below(kMaxOffsetUnits * settings_.unit_size));
}

void CallGenerator::map_or_unmap_file() {
  const auto descriptor = draw_descriptor(Access::kChange);
  if (descriptor && descriptor->handle->model.is_mappable && random_.draw_percent(65)) {
    host_.map_file(descriptor->process_id, *descriptor->handle);
  } else if (const auto process_id = draw_process()) {
    host_.unmap_files(*process_id);
  }
}

void CallGenerator::store_range() {
  std::vector<CheckedHandle*> handles = host_.list_handles();
  std::erase_if(handles, [](const CheckedHandle* handle) {
    return handle->model.mappings.empty() || handle->model.is_revoked || get_size(*handle) == 0 ||
           handle->open_file.has_unknown_contents;
  });
  if (handles.empty()) return;
  CheckedHandle& handle = *random_.draw_element(handles);
  if (settings_.host.has_faults && random_.draw_percent(10)) return host_.fail_writeback(handle);
  const ByteRange range = draw_range(get_size(handle));
  host_.store_range(handle, range.offset, draw_bytes(std::min(range.length, get_size(handle) - range.offset)));
}

void CallGenerator::read_range() {
  const auto descriptor = draw_descriptor(Access::kAny);
  if (!descriptor) return;
  const uint64_t limit = get_size(*descriptor->handle) + 1;
  host_.read_range(*descriptor->handle, random_.draw_percent(70) ? ByteRange{0, limit} : draw_range(limit));
}

void CallGenerator::sync_file() {
  const auto descriptor = draw_descriptor(Access::kAny);
  if (!descriptor) return;
  const auto [process_id, handle] = *descriptor;
  host_.flush_file(process_id, *handle, /*is_close=*/false, draw_suspension_point());
}

void CallGenerator::close_descriptor() {
  const auto descriptor = draw_descriptor(Access::kAny);
  if (!descriptor) return;
  const auto [process_id, handle] = *descriptor;
  host_.flush_file(process_id, *handle, /*is_close=*/true, draw_suspension_point());
  if (random_.draw_percent(50)) release_handles();
}

void CallGenerator::duplicate_descriptor() {
  if (const auto descriptor = draw_descriptor(Access::kAny)) {
    host_.duplicate_descriptor(descriptor->process_id, *descriptor->handle);
  }
}

void CallGenerator::fork_process() {
  const auto descriptor = draw_descriptor(Access::kAny);
  if (descriptor && host_.list_processes().size() < kMaxProcessCount) host_.fork_process(descriptor->process_id);
}

void CallGenerator::take_lock() {
  const auto descriptor = draw_descriptor(Access::kChange);
  if (!descriptor || !descriptor->handle->model.is_usable()) return;
  host_.take_lock(descriptor->process_id, *descriptor->handle, /*is_byte_range=*/random_.draw_percent(50));
}

void CallGenerator::rename_file() {
  const auto process_id = draw_process();
  if (process_id && !settings_.host.has_faults)
    host_.rename_file(*process_id, files_[random_.draw_below(files_.size())]);
}

// No other call runs during the suspension, so this needs no timeouts.
void CallGenerator::kill_closing_process() {
  const auto descriptor = draw_descriptor(Access::kChange);
  if (!descriptor) return;
  host_.flush_file(descriptor->process_id, *descriptor->handle, /*is_close=*/true, random_.draw_below(4));
  host_.end_process(descriptor->process_id, ProcessState::kKilled);
}

void CallGenerator::end_process() {
  if (const auto process_id = draw_process()) {
    host_.end_process(*process_id, random_.draw_percent(60) ? ProcessState::kKilled : ProcessState::kExiting);
  }
}

void CallGenerator::release_handles() {
  for (CheckedHandle* handle : host_.list_handles()) {
    if (handle->model.is_referenced() || host_.is_flushing(*handle)) continue;
    if (random_.draw_percent(70)) host_.release_handle(*handle);
  }
}

void CallGenerator::resume_flush() {
  if (const size_t count = host_.count_suspended_flushes(); count > 0) host_.resume_flush(random_.draw_below(count));
}

}  // namespace sparsefs::model
