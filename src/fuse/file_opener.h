#pragma once

#include <map>
#include <thread>

#include "fuse/file_committer.h"
#include "metadata/namespace.h"

namespace sparsefs::fuse {

// Gives a node its OpenFile at the first open. Thread-safe.
//
// An open of an outdated node fails with kStale, and the kernel then repeats the lookup and the open, once. The second
// attempt must succeed however fast other hosts commit, so that thread's lookup opens the file on its behalf: it
// holds a reservation, which counts as a handle until the open takes it over.
class FileOpener {
 public:
  FileOpener(InodeTable& nodes, FileCommitter& committer, metadata::Namespace& directory_tree,
             metadata::Session& session, overlay::Overlay& overlay, Duration io_timeout, std::stop_token stop_token);

  // Adds a handle to `node`. Fails with kStale if the node is not the newest revision of what its name refers to.
  Status open_node(const KernelInodePointer& node, overlay::WriterId thread_id, bool is_for_writing);
  // Adds a handle to whatever `name` refers to, unless that is not a regular file (kIsDirectory). `known` saves a
  // lookup if it is still current. The caller holds the name's mutex.
  Result<KernelInodePointer> open_name(const metadata::EntryName& name, std::optional<metadata::Inode> known);

  bool is_retrying_open(overlay::WriterId thread_id, const metadata::EntryName& name);
  // Takes over a handle of `node`. A null `node` ends the retry.
  void reserve_for_retry(overlay::WriterId thread_id, const metadata::EntryName& name, KernelInodePointer node);

 private:
  // Callers outside the daemon's PID namespace all have thread ID 0, and are told apart by the name that they open.
  using RetryKey = std::pair<overlay::WriterId, metadata::EntryName>;
  struct Retry {
    Deadline expiry;
    size_t caller_count = 0;
    KernelInodePointer reserved_node;
    metadata::EntryName reserved_name;
  };

  static RetryKey make_retry_key(overlay::WriterId thread_id, const metadata::EntryName& name);
  CallContext make_context() const;
  Status try_open_node(const KernelInodePointer& node);
  Status open_revision(const KernelInodePointer& node);
  void wait_for_pending_release(KernelInode& node);
  Status check_listed_names(KernelInode& node);
  void displace_if_removed(KernelInode& node, overlay::WriterId thread_id);
  void add_handle(const KernelInodePointer& node, metadata::PinnedInode base) REQUIRES(nodes_.mutex);
  // Ends the caller's retry and returns it. Its reserved node, if any, comes with a handle.
  std::optional<Retry> take_retry(overlay::WriterId thread_id, const KernelInode& node);
  // A commit may have to go to the name that was opened, but OPEN does not say which one that is.
  Status check_name_is_known(const KernelInode& node, bool is_for_writing);
  void expire_retries(const std::stop_token& stop_token);

  FileCommitter& committer_;
  InodeTable& nodes_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  overlay::Overlay& overlay_;
  const Duration io_timeout_;
  const std::stop_token stop_token_;
  std::map<RetryKey, Retry> retries_ GUARDED_BY(nodes_.mutex);
  std::jthread retry_expirer_;
};

}  // namespace sparsefs::fuse
