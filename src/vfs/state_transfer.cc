#include "vfs/state_transfer.h"

#include "vfs/state_codecs.h"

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

Result<std::string> StateTransfer::save_state(OpenHandles handles, const CallContext& context) {
  TRY(session_.check_upload_location(context));
  metadata::SessionState session = session_.suspend();
  StateArchive archive;
  archive.transfer_value(session);
  archive.set_context(handles);
  archive.transfer_value(filesystem_);
  return archive.finish();
}

Result<OpenHandles> StateTransfer::load_state(std::string_view state, const CallContext& context) {
  set_paused(true);
  metadata::SessionState session;
  OpenHandles handles;
  StateArchive archive(state);
  archive.transfer_value(session);
  if (archive.should_create()) TRY(session_.adopt_state(session, context));
  archive.set_context(handles);
  archive.transfer_value(filesystem_);
  TRY(archive.finish());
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
