#pragma once

#include <fcntl.h>

#include "vfs/inode/kernel_inode.h"
#include "vfs/inode/memory_reservation.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

class FlushController;
struct ObjectTables;
struct SavedFileHandle;
struct Watch;

// The kernel's __FMODE_EXEC, which it adds to the flags of an open by execve(2).
inline constexpr int kExecOpenFlag = 0x20;

// An open file or directory: one open file description, however many descriptors and mappings share it. Thread-safe.
class Handle {
 public:
  explicit Handle(KernelInodePointer node);
  virtual ~Handle() = default;

  const KernelInodePointer& get_node() const { return node_; }

  // The reply to the last control query, which the client reads in parts. An empty part, at its end, frees it. While
  // the unread replies of other handles fill a limit, a large one is replaced by an error.
  void set_control_reply(std::string reply) EXCLUDES(control_mutex_);
  std::string read_control_reply(ByteRange range) EXCLUDES(control_mutex_);
  // The state of WatchQueries, or null. A handover does not carry it: the client's next query rebuilds it.
  Watch* get_watch() EXCLUDES(control_mutex_);
  void set_watch_once(std::shared_ptr<Watch> watch) EXCLUDES(control_mutex_);

 protected:
  // For a handover. The memory of an imported reply is not reserved.
  std::string export_control_reply() EXCLUDES(control_mutex_);
  void import_control_reply(const std::string& control_reply) EXCLUDES(control_mutex_);

 private:
  const KernelInodePointer node_;
  Mutex control_mutex_;
  std::string control_reply_ GUARDED_BY(control_mutex_);
  MemoryReservation reply_memory_ GUARDED_BY(control_mutex_);
  std::shared_ptr<Watch> watch_ GUARDED_BY(control_mutex_);
};

// Whether the reads and writes of a handle bypass the kernel's page cache.
enum class HandleMode { kDirect, kPageCache };

class FileHandle : public Handle {
 public:
  FileHandle(KernelInodePointer node, std::shared_ptr<overlay::OpenFile> file, const Caller& opener, int open_flags,
             HandleMode mode, CacheGeneration generation, const OpenerFacts& opener_facts = {});
  ~FileHandle() override;

  // A lock call can replace the file until mark_accessed().
  std::shared_ptr<overlay::OpenFile> get_file() const { return file_; }
  // Must precede get_file() in each call that reads or changes the contents.
  void mark_accessed();
  bool has_accessed() const { return has_accessed_; }
  const Caller& get_opener() const { return opener_; }
  const OpenerFacts& get_opener_facts() const { return opener_facts_; }
  int get_open_flags() const { return open_flags_; }
  // Whether its last write had O_APPEND, which fcntl(2) can change. Until then, whether its open had.
  bool is_appending() const { return is_appending_; }
  void set_appending(bool is_appending) {
    if (is_appending_ != is_appending) is_appending_ = is_appending;
  }
  HandleMode get_mode() const { return mode_; }
  // Whether a mapping of this handle can dirty pages.
  bool is_mappable() const { return (open_flags_ & O_ACCMODE) == O_RDWR; }
  bool writes_page_cache() const { return mode_ == HandleMode::kPageCache && (open_flags_ & O_ACCMODE) != O_RDONLY; }
  CacheGeneration get_generation() const { return generation_; }
  // If so, the page cache and the inode lock of this handle are not those of the file's writers.
  bool has_retired_generation() const { return generation_ != get_node()->get_handles().get_generation(); }

  // A handle is active from its open, and from each use, until its next close. That of an execve(2) has no descriptor
  // and gets no close, so it never is.
  bool is_active() const { return is_active_; }
  void mark_active() { set_active((open_flags_ & kExecOpenFlag) == 0); }
  void mark_inactive() { set_active(false); }
  // Returns true only once.
  bool try_mark_first_page_read() { return !has_read_pages_.exchange(true); }
  bool has_read_pages() const { return has_read_pages_; }
  bool may_have_writable_mapping() const { return is_mappable() && has_read_pages(); }
  // Whether one of its page reads seemed to come from a page fault.
  bool is_mapped() const { return is_mapped_; }
  void mark_mapped();

  // An FSYNC by the same thread follows each write() through the page cache. The second returns true for that FSYNC,
  // unless another thread has written meanwhile.
  void record_synchronous_write(ThreadId thread_id) { synchronous_writer_id_ = thread_id; }
  bool take_synchronous_write(ThreadId thread_id) {
    return thread_id != kUnknownThread && synchronous_writer_id_.compare_exchange_strong(thread_id, kUnknownThread);
  }

  bool is_synchronous_writer(ThreadId thread_id) const {
    return thread_id != kUnknownThread && synchronous_writer_id_ == thread_id;
  }
  // False after the RELEASE of the outer mount. Only mappings can then keep the handle.
  bool may_have_descriptor() const { return may_have_descriptor_; }
  void record_last_close() { may_have_descriptor_ = false; }

  bool has_requested_lock() const { return has_requested_lock_; }
  void record_lock_request() { has_requested_lock_ = true; }
  // Whether an fcntl lock on part of the file was ever granted through this handle.
  bool has_taken_range_lock() const { return has_taken_range_lock_; }
  void record_range_lock() { has_taken_range_lock_ = true; }
  // Whether one of those lay outside the bytes that SQLite locks in a database.
  bool has_taken_non_sqlite_lock() const { return has_taken_non_sqlite_lock_; }
  void record_non_sqlite_lock() { has_taken_non_sqlite_lock_ = true; }

  // Fails if the handle was shared with a writer whose changes were discarded. Every read must check it first.
  Status check_usable() const;
  void mark_revoked() { is_revoked_ = true; }
  // Whether the discard that revoked the handle had changes of a living writer.
  bool has_lost_changes() const { return has_lost_changes_; }
  void record_lost_changes() { has_lost_changes_ = true; }

  // See EmptyFileGuard::check_read().
  bool may_lack_edit() const { return may_lack_edit_; }
  void set_may_lack_edit(bool may_lack_edit) { may_lack_edit_ = may_lack_edit; }

  // The process that opened a writable handle; otherwise null. It is set before any other thread has the handle.
  const std::shared_ptr<const metadata::Author>& get_author() const { return author_; }
  void set_author(std::shared_ptr<const metadata::Author> author) { author_ = std::move(author); }

  // FileCommitter::add_handle() sets it, before any other thread has the handle.
  FlushController& get_flush_controller() const { return *flush_controller_; }
  void set_flush_controller(std::shared_ptr<FlushController> controller) { flush_controller_ = std::move(controller); }

  // For a handover.
  FileHandle(const SavedFileHandle& saved, const ObjectTables& tables);
  SavedFileHandle export_state(ObjectTables& tables);

 private:
  friend class HandleSet;

  void set_active(bool is_active);

  std::atomic<std::shared_ptr<overlay::OpenFile>> file_;
  std::atomic<bool> has_accessed_ = false;
  const Caller opener_;
  const OpenerFacts opener_facts_;
  const int open_flags_;
  const HandleMode mode_;
  const CacheGeneration generation_;
  std::atomic<bool> is_appending_ = (open_flags_ & O_APPEND) != 0;
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> has_read_pages_ = false;
  std::atomic<bool> is_mapped_ = false;
  std::atomic<ThreadId> synchronous_writer_id_ = kUnknownThread;
  std::atomic<bool> may_have_descriptor_ = true;
  std::atomic<bool> has_requested_lock_ = false;
  std::atomic<bool> has_taken_range_lock_ = false;
  std::atomic<bool> has_taken_non_sqlite_lock_ = false;
  std::atomic<bool> is_revoked_ = false;
  std::atomic<bool> has_lost_changes_ = false;
  std::atomic<bool> may_lack_edit_ = false;
  std::shared_ptr<FlushController> flush_controller_;
  std::shared_ptr<const metadata::Author> author_;
};

using FileHandlePointer = std::shared_ptr<FileHandle>;

inline bool is_open_for_writing(int open_flags) {
  return (open_flags & O_ACCMODE) != O_RDONLY || (open_flags & O_TRUNC) != 0;
}

}  // namespace sparsefs::vfs
