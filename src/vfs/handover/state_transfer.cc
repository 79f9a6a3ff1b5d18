#include "vfs/handover/state_transfer.h"

#include "vfs/handover/object_tables.h"

namespace sparsefs::vfs {

void StateTransfer::prepare_save(const CallContext& context) {
  // The new process checks the registration, and may have a configuration that reaches etcd where this one does not.
  std::ignore = session_.refresh_registration(context);
  set_paused(true);
}

bool StateTransfer::has_running_tasks() {
  return !filesystem_.get_committer().is_idle() || !filesystem_.get_data_path().get_prefiller().is_idle();
}

// A task releases locks after it has ended.
bool StateTransfer::is_idle() { return !has_running_tasks() && filesystem_.get_file_locks().is_idle(); }

Result<SavedFilesystem> StateTransfer::save_state(const OpenHandles& handles, const CallContext& context) {
  TRY(session_.check_upload_location(context));
  const metadata::SessionState session = session_.suspend();
  ObjectTables tables;
  SavedFilesystem saved = TRY(filesystem_.export_state(handles, tables));
  saved.session = metadata::export_session(session, tables);
  return saved;
}

Result<OpenHandles> StateTransfer::load_state(const SavedFilesystem& saved, const CallContext& context) {
  set_paused(true);
  ObjectTables tables;
  TRY(session_.adopt_state(metadata::import_session(saved.session, tables), context));
  OpenHandles handles = filesystem_.import_state(saved, tables);
  TRY(session_.check_adopted_uploads());
  return handles;
}

void StateTransfer::resume() {
  session_.resume();
  set_paused(false);
}

void StateTransfer::set_paused(bool is_paused) {
  overlay_.set_retries_paused(is_paused);
  filesystem_.get_committer().get_periodic_committer().set_paused(is_paused);
  filesystem_.get_data_path().get_prefiller().set_paused(is_paused);
}

}  // namespace sparsefs::vfs
