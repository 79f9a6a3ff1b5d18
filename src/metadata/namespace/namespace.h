#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "base/thread_pool.h"
#include "metadata/session/session.h"

namespace sparsefs::metadata {

inline constexpr uint64_t kDirectoryPageSize = 1024;

struct AttributeChange {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<Timestamp> atime;
  std::optional<Timestamp> mtime;
  std::optional<ExtendedAttributeChange> extended_attribute;  // kUnsupported before format version 3.
  bool has_explicit_time = false;   // The caller chose `atime` or `mtime`, which only the owner may.
  bool clears_set_id_bits = false;  // Those that a write by an unprivileged user clears.
};
// Changes neither `mtime`, which is stored apart, nor `ctime`.
Status apply_attribute_change(Inode& inode, const AttributeChange& change);

// Permission checks on the inodes that an update has read. The update is conditional on their attributes, and fails
// with the check's error. A null check permits everything.
using InodeCheck = std::function<Status(const Inode& inode)>;
// For each inode that loses its `name` in `directory`.
using RemovalCheck = std::function<Status(const Inode& directory, const EntryName& name, const Inode& inode)>;

// The locks of the caller of a rename or a removal.
struct CallerLocks {
  // The RemovalCheck is repeated if a file that one of them locks gets another write lock.
  std::span<const GuardLock> held_locks;
  // Called in each attempt, with the inodes that lose a name. The update fails with its error, and is conditional on
  // its result. May be null.
  std::function<Result<std::vector<etcd::Compare>>(std::span<const Inode> inodes)> make_fence;
};

struct DirectoryEntry {
  std::string name;
  Inode inode;
};

// One component of a path, and what its name referred to when this process last saw it.
struct PathStep {
  EntryName name;
  InodeId inode_id = 0;  // 0 if unknown.
  bool is_directory = false;
  bool may_be_regular = false;
};

struct PathInodes {
  // What the leading steps name, as of one instant; nothing for a name that does not exist. Ends before the first step
  // whose inode was mispredicted or is unreadable.
  std::vector<std::optional<Inode>> inodes;
  std::optional<PinnedInode> pinned_head;
};

enum class RenameMode { kReplace, kNoReplace, kExchange };

struct RenameResult {
  Inode moved;
  std::optional<Inode> target;  // What had the target name, as it is afterwards (link_count 0: removed).
  bool changes_directory_policy = false;
};

// The directory tree, with POSIX results. Every call is linearizable and applies exactly once, lost replies included;
// contention is retried and never reported. Permissions are the caller's job. Thread-safe.
// A name or an inode that does not exist is kNotFound.
class Namespace {
 public:
  // Creates the root directory on first use, refuses metadata of a newer format version, and raises an older one
  // if every registered process allows that.
  static Result<std::unique_ptr<Namespace>> open(etcd::KeyValueStore& etcd, const CallContext& context);
  ~Namespace();

  etcd::KeyValueStore& get_etcd();

  Result<Inode> lookup(const EntryName& name, const CallContext& context);
  // Returns a step for `first_name`, and for as many of `next_names` as have a predictable parent. Makes no request.
  std::vector<PathStep> predict_path(const EntryName& first_name, std::span<const std::string> next_names);
  // Reads `steps` in one transaction, and improves later predictions. With a `session`, that transaction also tries to
  // pin the file of the last step.
  Result<PathInodes> read_path(std::span<const PathStep> steps, Session* session, const CallContext& context);
  Result<Inode> get_inode(InodeId id, const CallContext& context);
  // Uses the mode, uid, gid, device, symlink_target and head.guard_locks of `prototype`; applies the parent's
  // set-group-ID bit.
  Result<Inode> create(const EntryName& name, const Inode& prototype, const CallContext& context);
  // Creates a regular file, and pins it in the same transaction if it can. Otherwise the result's `pin` is null.
  Result<PinnedInode> create_and_pin(const EntryName& name, const Inode& prototype, Session& session,
                                     const CallContext& context);
  // Unless `existing_name` leads to the file, a policy key stays for as long as the file has several links.
  Result<Inode> link(InodeId id, const EntryName& name, const CallContext& context,
                     const EntryName& existing_name = {});
  // Returns the inode as it is afterwards. The last unlink drops its head and history; pins stay.
  Result<Inode> unlink(const EntryName& name, const CallContext& context, const RemovalCheck& check = nullptr,
                       const CallerLocks& locks = {});
  Status remove_directory(const EntryName& name, const CallContext& context, const RemovalCheck& check = nullptr,
                          const CallerLocks& locks = {});
  // A regular file that replaces another continues its history, once the cluster has format version 2.
  // `locks.held_locks` become the `head.guard_locks` of a moved inode that is no regular file.
  Result<RenameResult> rename(const EntryName& source, const EntryName& target, RenameMode mode,
                              const CallContext& context, const RemovalCheck& check = nullptr,
                              const CallerLocks& locks = {});
  // Also sets ctime.
  Result<Inode> set_attributes(InodeId id, const AttributeChange& change, const CallContext& context,
                               const InodeCheck& check = nullptr);
  // Changes the own policy of directory `id`, and returns once everything below it has inherited the result. Fails with
  // kPermissionDenied unless `caller_uid` is 0 or that of its owner. Each request has the whole timeout of `context`.
  Result<Inode> set_policy(InodeId id, const PolicyValues& values, uint32_t caller_uid, const CallContext& context);
  // Returns the next page of entries after the name `after` in byte order; an empty page is the end.
  Result<std::vector<DirectoryEntry>> list_directory(InodeId id, const std::string& after, const CallContext& context);
  // Does the same in the background. The future does not block on destruction.
  std::future<Result<std::vector<DirectoryEntry>>> start_listing(InodeId id, std::string after, CallContext context);
  // The file's own entries, newest first, and then those of the files that it has replaced, the last replaced first.
  Result<std::vector<HistoryEntry>> list_history(InodeId id, const CallContext& context);

 private:
  struct State;
  explicit Namespace(std::unique_ptr<State> state);

  // One attempt each. They fail with kConflict if etcd compacts the revision of their first read.
  Result<PinnedInode> create_inode(InodeId id, const EntryName& name, const Inode& prototype,
                                   std::optional<PreparedPin> pin, const CallContext& context);
  Result<Inode> read_entry(const EntryName& name, const CallContext& context);
  Result<std::vector<DirectoryEntry>> read_directory_page(InodeId id, const std::string& after,
                                                          const CallContext& context);

  std::unique_ptr<State> state_;
  ThreadPool prefetch_pool_;  // Its tasks use `state_`.
};

}  // namespace sparsefs::metadata
