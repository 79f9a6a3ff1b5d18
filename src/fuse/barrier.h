#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <thread>

#include "base/file.h"
#include "fuse/barrier_protocol.h"
#include "vfs/kernel.h"

namespace sparsefs::fuse {

inline constexpr std::string_view kBarrierAttributeName = "system.sparsefs.barrier";

// SETXATTR holds the inode lock exclusively, so a helper process sets an attribute on the file, and the handler of that
// request calls the action. The helper reaches the file through a private alias in the root directory, which no rename
// affects. It is a process because a daemon with a thread inside its own mount cannot be killed. Thread-safe.
class Barrier final : public vfs::WriteBarrier {
 public:
  explicit Barrier(std::filesystem::path mountpoint);
  ~Barrier() override;

  // What keep_connection() needs. The descriptors must stay open until stop().
  struct Connection {
    struct Backing {
      dev_t device_number = 0;  // 0 if there is no backing mount.
      int device = -1;
      int request_headers = -1;
      int root = -1;
    };

    dev_t device_number = 0;
    int device = -1;
    int recovery_table = -1;
    int request_headers = -1;
    Backing backing;
  };

  // These three must be called in order. The first starts the helper, which does not enter the mount by itself.
  Status start() EXCLUDES(mutex_);
  // Once this returns, the helper keeps the connection if this process dies. With a `handover_socket`, it does so only
  // if the old process commits the handover.
  Status send_connection(const Connection& connection, const File* handover_socket) EXCLUDES(mutex_);
  // This process owns the mount. From now on, a helper that exits is replaced.
  void enable_requests() EXCLUDES(mutex_);
  bool is_helper_ready() EXCLUDES(mutex_);
  // Kills the helper, so that an exit during `function` leaves the connection alone. A new one starts afterwards.
  Status run_without_helper(const std::function<Status()>& function) EXCLUDES(mutex_);
  // Makes the helper abort the FUSE connection and exit.
  void stop() EXCLUDES(mutex_);

  Status run_between_writes(vfs::KernelInodeId node_id, const std::function<void()>& action,
                            const CallContext& context) override EXCLUDES(mutex_);
  Status write_back_pages(vfs::KernelInodeId node_id, const CallContext& context) override EXCLUDES(mutex_);
  void start_lookup(vfs::KernelInodeId node_id) override EXCLUDES(mutex_);
  Status refresh_size(vfs::KernelInodeId node_id, const CallContext& context) override EXCLUDES(mutex_);
  Status refresh_size_after_write(vfs::KernelInodeId node_id, const CallContext& context) override EXCLUDES(mutex_);
  Status replace_size(vfs::KernelInodeId node_id, const CallContext& context) override EXCLUDES(mutex_);
  Result<bool> has_size(vfs::KernelInodeId node_id, uint64_t size, const CallContext& context) override
      EXCLUDES(mutex_);
  Status write_back_faulting_pages(vfs::KernelInodeId node_id, std::span<const ByteRange> ranges, bool holds_inode_lock,
                                   const CallContext& context) override EXCLUDES(mutex_);
  Status resolve_directory(const std::filesystem::path& path, const CallContext& context) override EXCLUDES(mutex_);
  // For a kernel that ends the writeback of a page before the mount has replied.
  void record_early_writeback_end() { has_early_writeback_end_ = true; }
  // For a kernel in which every close takes the inode lock.
  void record_locking_close() { has_locking_close_ = true; }
  // The helper was told that it may search the root. See RootAccess.
  void record_search_grant() { ++search_grant_count_; }

  // The helper's opens need no handle, because it reads and writes no byte.
  bool is_helper_thread(pid_t thread_id) const override;
  // Returns nothing unless `thread_id` is the helper's: an alias bypasses the permissions of the file's directories,
  // and inotify shows its name to every user who may read the root.
  std::optional<vfs::KernelInodeId> parse_alias(std::string_view name, pid_t thread_id) const;
  // Handles the helper's SETXATTR. Fails for any other caller.
  Status handle_attribute(vfs::KernelInodeId node_id, std::string_view value) EXCLUDES(mutex_);

 private:
  struct Request {
    vfs::KernelInodeId node_id;
    const std::function<void()>& action;
    std::optional<Status> result;
    ConditionVariable completed;
    int error_number = 0;  // Of the helper's reply.
  };

  std::string make_alias_path(vfs::KernelInodeId node_id) const;
  // For an operation on the inode with the page cache. `node_id` includes the current cache generation.
  std::string make_page_cache_path(vfs::KernelInodeId node_id) const;
  Status run_on_page_cache(vfs::KernelInodeId node_id, const BarrierCommand& command, const CallContext& context)
      EXCLUDES(mutex_);
  Status run_request(vfs::KernelInodeId node_id, const BarrierCommand& command, const std::function<void()>& action,
                     const CallContext& context) EXCLUDES(mutex_);
  Status run_request(Request& request, const std::string& path, const BarrierCommand& command,
                     const CallContext& context) EXCLUDES(mutex_);
  Status attempt_request(Request& request, const std::string& path, const BarrierCommand& command,
                         const CallContext& context) EXCLUDES(mutex_);
  void supervise_helper(const std::stop_token& stop_token) EXCLUDES(mutex_);
  // These two return the socket to the new helper.
  Result<std::shared_ptr<File>> start_helper();
  Result<std::shared_ptr<File>> restart_helper() EXCLUDES(mutex_);
  // Returns once the helper has exited.
  void receive_replies(const File& socket) EXCLUDES(mutex_);
  void fail_request(Request& request, const std::string& reason) REQUIRES(mutex_);

  const std::filesystem::path mountpoint_;
  const std::string alias_prefix_;
  std::atomic<bool> has_early_writeback_end_ = false;
  std::atomic<bool> has_locking_close_ = false;
  std::atomic<uint64_t> search_grant_count_ = 0;
  Connection connection_;  // This and the next are constant after enable_requests().
  bool is_takeover_ = false;
  std::atomic<pid_t> helper_pid_ = 0;  // Until the helper is reaped.
  Mutex mutex_;
  ConditionVariable helper_changed_;
  std::optional<Status> start_status_ GUARDED_BY(mutex_);
  std::shared_ptr<File> socket_ GUARDED_BY(mutex_);
  bool is_helper_ready_ GUARDED_BY(mutex_) = false;
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  std::map<std::string, Request*, std::less<>> requests_ GUARDED_BY(mutex_);  // By token.
  std::jthread supervisor_;
};

}  // namespace sparsefs::fuse
