#pragma once

#include "metadata/session/transferable_session.h"
#include "vfs/filesystem.h"

namespace sparsefs::vfs {

// The handles that the kernel has not released, by the number that it knows them by.
struct OpenHandles {
  std::map<uint64_t, FileHandlePointer> files;
  std::map<uint64_t, std::shared_ptr<DirectoryHandle>> directories;
};

// Moves everything that a mount remembers to another process (journal/handover.md). For one thread.
class StateTransfer {
 public:
  StateTransfer(Filesystem& filesystem, overlay::Overlay& overlay, metadata::TransferableSession& session)
      : filesystem_(filesystem), overlay_(overlay), session_(session) {}

  // Precedes the drain. Until resume(), only requests and running tasks start further tasks.
  void prepare_save(const CallContext& context);
  // Whether a commit, a discard, a draft or a store to the page cache is running outside any request.
  bool has_running_tasks();
  // While no request runs: whether neither such a task nor the release of a lock is running.
  bool is_idle();
  // See Overlay::drain_staging().
  bool drain_staging() { return overlay_.drain_staging(); }
  // No request may run, nor any task, and staging must be drained. Until resume(), this process deletes no pin.
  Result<SavedFilesystem> save_state(const OpenHandles& handles, const CallContext& context);

  // The filesystem must not have served a request. From this call until resume(), the process must exit without running
  // destructors, which would release the pins and locks of the process that made `saved`.
  Result<OpenHandles> load_state(const SavedFilesystem& saved, const CallContext& context);

  // Makes this process the owner of the state that it has saved or loaded.
  void resume();

 private:
  void set_paused(bool is_paused);

  Filesystem& filesystem_;
  overlay::Overlay& overlay_;
  metadata::TransferableSession& session_;
};

}  // namespace sparsefs::vfs
