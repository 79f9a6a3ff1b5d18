#include "vfs/data/torn_write_detector.h"

namespace sparsefs::vfs {
namespace {

// A short request has at most 64 whole pages, and each buffer adds at most two partial ones. So only a writev(2) of
// this many buffers can fill its 256 pages.
constexpr uint64_t kMaxShortRequestLength = 256 * kKiB;
constexpr size_t kMinShortRequestBufferCount = 96;

bool is_short_request(const FileHandle& handle, ByteRange request) {
  return request.length <= kMaxShortRequestLength && handle.get_mode() == HandleMode::kDirect;
}

}  // namespace

std::optional<ByteRange> TornWriteDetector::find_call_range(FileHandle& handle, ByteRange request, ThreadId thread_id) {
  PartialWriteTable& writes = handle.get_node()->get_partial_writes();
  const bool is_short = is_short_request(handle, request);
  const std::optional<WriteCall> call =
      processes_.find_write_call(thread_id, is_short ? kMinShortRequestBufferCount : 1);
  if (!call) {
    writes.record_unknown_write(request, is_short);
    return std::nullopt;
  }
  if (call->has_append_flag || handle.is_appending()) {
    // An append starts at its first request. Taking a later one for that would make a complete call look torn.
    if (!writes.may_continue_unknown_write(request.offset, call->buffer_count >= kMinShortRequestBufferCount)) {
      return ByteRange{request.offset, call->range.length};
    }
    writes.record_unknown_write(request, is_short);
  }
  // Only an append writes below the offset of its call.
  return ByteRange{std::min(call->range.offset, request.offset), call->range.length};
}

bool TornWriteDetector::record_request(FileHandle& handle, ByteRange range, const Caller& caller,
                                       const Status& result) {
  if (caller.thread_id == kUnknownThread) return range.length < kMinInspectedLength;
  // A killed writer's appends are committed anyway.
  if ((handle.get_open_flags() & O_APPEND) != 0) return is_short_request(handle, range);
  PartialWriteTable& writes = handle.get_node()->get_partial_writes();
  std::optional<ByteRange> call;
  const std::optional<PartialWrite> previous = writes.take_write(caller.thread_id);
  const bool continues_call = previous && previous->handle == &handle && previous->remainder.offset == range.offset;
  if (!result) {
    // A caller that lives gets a short count, which acknowledges the earlier requests.
    if (continues_call && caller.stop_token.stop_requested()) writes.add_write(caller.thread_id, *previous);
    return true;
  }
  if (continues_call) {
    call = previous->remainder;
    // The remainder of an append whose start is unknown can end before the call.
    if (writes.may_continue_unknown_write(range.offset, /*has_many_buffers=*/true)) {
      writes.record_unknown_write(range, is_short_request(handle, range));
    }
  } else if (range.length >= kMinInspectedLength || handle.get_mode() == HandleMode::kPageCache) {
    call = find_call_range(handle, range, caller.thread_id);
  }
  if (call && range.end() < call->end()) {
    writes.add_write(caller.thread_id, {&handle, {range.end(), call->end() - range.end()}});
  }
  return call || is_short_request(handle, range);
}

bool TornWriteDetector::take_torn_write(KernelInode& node, const Caller& closer) {
  PartialWriteTable& writes = node.get_partial_writes();
  bool is_torn = false;
  for (const ThreadId thread_id : writes.list_threads()) {
    const bool is_closer = thread_id == closer.thread_id;
    const ProcessStatus status = processes_.get_process_status(thread_id);
    // The thread that calls exec takes over the ID of the main thread.
    const bool has_ended = status.id == kUnknownProcess || status.phase != ProcessPhase::kRunning ||
                           (is_closer && processes_.is_in_exec(thread_id));
    if (has_ended || is_closer) is_torn |= writes.take_write(thread_id) && has_ended;
  }
  return is_torn;
}

bool TornWriteDetector::take_torn_synchronous_write(FileHandle& handle, const Caller& caller) {
  PartialWriteTable& writes = handle.get_node()->get_partial_writes();
  const std::optional<PartialWrite> own_write = writes.take_write(caller.thread_id);
  for (const ThreadId thread_id : writes.list_threads()) writes.take_write(thread_id);
  return own_write && own_write->handle == &handle && handle.get_mode() == HandleMode::kPageCache;
}

}  // namespace sparsefs::vfs
