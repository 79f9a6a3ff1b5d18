#include "fuse/page_retriever.h"

#include <bit>

namespace sparsefs::fuse {
namespace {

constexpr Duration kStopPollPeriod{100};

}  // namespace

Result<Buffer> PageRetriever::retrieve_pages(fuse_session* session, vfs::KernelInodeId node_id, ByteRange range,
                                             const CallContext& context) {
  Retrieval retrieval{node_id, range.offset};
  MutexLock lock(mutex_);
  const uintptr_t cookie = ++last_cookie_;
  retrievals_[cookie] = &retrieval;
  mutex_.unlock();
  const int result = fuse_lowlevel_notify_retrieve(session, node_id, range.length, static_cast<off_t>(range.offset),
                                                   std::bit_cast<void*>(cookie));
  mutex_.lock();
  while (result == 0 && !retrieval.bytes && !context.is_expired()) {
    retrieval.completed.wait_until(mutex_, context.with_timeout(kStopPollPeriod).deadline);
  }
  retrievals_.erase(cookie);
  if (retrieval.bytes) return *std::move(retrieval.bytes);
  return make_error(ErrorCode::kIo, "FUSE_NOTIFY_RETRIEVE has no result; its error number is {}", -result);
}

void PageRetriever::handle_result(void* cookie, vfs::KernelInodeId node_id, uint64_t offset, ByteSpan bytes) {
  Buffer copy = Buffer::copy_from(bytes);
  MutexLock lock(mutex_);
  const auto found = retrievals_.find(std::bit_cast<uintptr_t>(cookie));
  // After a handover, the result may be that of the previous process's notification with the same number.
  if (found == retrievals_.end() || found->second->node_id != node_id || found->second->offset != offset) return;
  found->second->bytes = std::move(copy);
  found->second->completed.notify_one();
}

}  // namespace sparsefs::fuse
