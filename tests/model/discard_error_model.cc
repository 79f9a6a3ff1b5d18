#include "model/discard_error_model.h"

namespace sparsefs::model {

void DiscardErrorModel::record_discard(Certainty needs_error, StepIndex first_death_step, StepIndex last_death_step) {
  if (!needs_error.is_possible) return;
  if (needs_error.is_certain || !is_pending_.is_possible) first_death_step_ = first_death_step;
  last_death_step_ = last_death_step;
  is_written_ = is_written_ & !needs_error;
  is_pending_ = is_pending_ | needs_error;
}

Certainty DiscardErrorModel::applies_to_process(const HostModel& host, ProcessId process_id) const {
  const StepIndex start_step = host.processes.at(process_id).start_step;
  const Certainty started_after_death = host.has_visible_processes
                                            ? Certainty{start_step >= first_death_step_, start_step >= last_death_step_}
                                            : kUnknown;
  return is_pending_ & !(started_after_death & is_written_);
}

}  // namespace sparsefs::model
