#pragma once

#include "vfs/control/history_view.h"
#include "vfs/flush/close_detector.h"
#include "vfs/names/cached_path_table.h"
#include "vfs/names/directory_relocator.h"
#include "vfs/names/lookup_history.h"
#include "vfs/names/path_prefetcher.h"

namespace sparsefs::vfs {

class CopyFallbackGuard;
class FileCommitter;

// Fails for a name that is too long or reserved, and in a virtual directory.
Result<EntryName> make_entry_name(InodeTable& inodes, KernelInodeId parent_id, std::string_view name);

// Answers LOOKUP, which the kernel sends for each component of each path. Only a call that merely reads attributes may
// get a cached name; any other gets the name as it is now. Absence is never cached. Thread-safe.
class NameResolver {
 public:
  NameResolver(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, LookupHistory& lookups,
               PathPrefetcher& prefetcher, CloseDetector& close_detector, HistoryView& history,
               FileCommitter& committer, CopyFallbackGuard& copy_guard);

  // The result counts as a lookup.
  Result<InodeDescription> lookup_entry(KernelInodeId parent_id, std::string_view name, const Caller& caller);

 private:
  struct Request {
    EntryName name;
    ThreadId thread_id = kUnknownThread;
    PathCall call = PathCall::kUnknown;
    CallContext context;
    std::optional<metadata::Policy> parent_policy;  // As this host has last seen it. Nothing under `.sparsefs`.
  };
  struct Fetch {
    FetchedEntry entry;
    std::optional<metadata::PinnedInode> pinned_head;
    bool is_repeated_open = false;
  };

  Result<InodeDescription> lookup_for_attributes(Request request);
  Result<InodeDescription> resolve_name(const Request& request);
  Result<Fetch> fetch_entry(const Request& request, const std::optional<PathPrefetcher::Entry>& prefetched);
  // Returns whether the file that the name was found to have must be fetched again.
  Result<bool> update_file(const Request& request, const Inode& inode);
  Status check_open_nodes(const Request& request, const FetchedEntry& entry);
  Result<InodeDescription> bind_entry(const Request& request, Fetch fetch, const std::function<bool()>& is_valid);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  NameLocks& name_locks_;
  LookupHistory& lookups_;
  PathPrefetcher& prefetcher_;
  CloseDetector& close_detector_;
  HistoryView& history_;
  FileCommitter& committer_;
  CopyFallbackGuard& copy_guard_;
  DirectoryRelocator relocator_;
  CachedPathTable cached_paths_;
};

}  // namespace sparsefs::vfs
