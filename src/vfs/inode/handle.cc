#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kMaxTotalReplyBytes = 128 * kMiB;
// Up to this size, so that one user's unread replies do not fail `sparsefs stats` or the changes of others.
constexpr uint64_t kMaxUnreservedReplySize = 32 * kKiB;

std::atomic<uint64_t> total_reply_bytes = 0;

}  // namespace

Handle::Handle(KernelInodePointer node)
    : node_(std::move(node)), reply_memory_(total_reply_bytes, kMaxTotalReplyBytes) {}

void Handle::set_control_reply(std::string reply) {
  MutexLock lock(control_mutex_);
  const bool has_memory = reply_memory_.try_reserve(reply.size()) || reply.size() <= kMaxUnreservedReplySize;
  std::string error = R"({"error": "the unread replies to other queries fill the mount's limit of 128 MiB"})";
  control_reply_.swap(has_memory ? reply : error);
}

std::string Handle::read_control_reply(ByteRange range) {
  MutexLock lock(control_mutex_);
  if (range.offset < control_reply_.size()) return control_reply_.substr(range.offset, range.length);
  std::string().swap(control_reply_);
  reply_memory_.release();
  return {};
}

Watch* Handle::get_watch() {
  MutexLock lock(control_mutex_);
  return watch_.get();
}

void Handle::set_watch_once(std::shared_ptr<Watch> watch) {
  MutexLock lock(control_mutex_);
  if (!watch_) watch_ = std::move(watch);
}

FileHandle::FileHandle(KernelInodePointer node, std::shared_ptr<overlay::OpenFile> file, const Caller& opener,
                       int open_flags, HandleMode mode, CacheGeneration generation, const OpenerFacts& opener_facts)
    : Handle(std::move(node)),
      file_(std::move(file)),
      opener_(opener),
      opener_facts_(opener_facts),
      open_flags_(open_flags),
      mode_(mode),
      generation_(generation) {
  HandleSet& handles = get_node()->get_handles();
  MutexLock lock(handles.mutex_);
  handles.handles_.insert(this);
  if (is_open_for_writing(open_flags)) ++handles.total_writer_count_;
}

FileHandle::~FileHandle() {
  HandleSet& handles = get_node()->get_handles();
  MutexLock lock(handles.mutex_);
  handles.handles_.erase(this);
}

void FileHandle::mark_accessed() {
  if (has_accessed_) return;
  MutexLock lock(get_node()->get_handles().mutex_);
  has_accessed_ = true;
}

void FileHandle::mark_mapped() {
  is_mapped_ = true;
  get_file()->mark_mapped(is_mappable());
}

Status FileHandle::check_usable() const {
  if (!is_revoked_) return {};
  return make_error(ErrorCode::kIo, "the descriptor was shared with a writer whose unsynced changes were discarded");
}

void FileHandle::set_active(bool is_active) {
  if (is_active_ == is_active || is_active_.exchange(is_active) == is_active) return;
  get_node()->get_handles().active_count_ += is_active ? 1 : -1;
}

}  // namespace sparsefs::vfs
