#include "model/discard_error_model.h"

namespace sparsefs::model {

void DiscardErrorModel::record_discard(Certainty is_discarded, Certainty is_unreported, StepIndex first_death_step,
                                       StepIndex last_death_step, StepIndex first_change_step, StepIndex step) {
  if (!is_discarded.is_possible) return;
  const Certainty is_death = is_discarded & is_unreported;
  if (is_death.is_certain || !has_death_.is_possible) first_death_step_ = first_death_step;
  last_death_step_ = is_unreported.is_certain ? std::max(last_death_step_, last_death_step) : step;
  if (is_discarded.is_certain) first_change_step_ = first_change_step;
  is_written_ = is_written_ & !is_discarded;
  has_death_ = has_death_ | is_death;
  fails_close_ = fails_close_ | is_death;
  // Whichever of the two it is, one error is pending.
  has_failed_close_ = has_failed_close_ | (is_discarded & !is_unreported.is_certain);
}

// After a failed close, the error applies to a process that has written unless it has seen a flush fail, or started
// after a conflict. The model does not know the cause of a failure, so it requires the error only of an older process.
Certainty DiscardErrorModel::applies_to_process(const HostModel& host, ProcessId process_id) const {
  const bool is_uninformed_survivor = host.has_visible_processes && !informed_processes_.contains(process_id) &&
                                      host.processes.at(process_id).start_step < first_change_step_;
  return applies_after_death(host, process_id) |
         (has_failed_close_ & (kUnknown | !is_written_ | is_uninformed_survivor));
}

Certainty DiscardErrorModel::applies_to_close(const HostModel& host, ProcessId process_id,
                                              Certainty has_failed_before) const {
  return (applies_after_death(host, process_id) & (fails_close_ | has_failed_before)) |
         (kUnknown & has_failed_close_ & has_failed_before);
}

void DiscardErrorModel::record_report(Certainty is_reported) {
  for (Certainty* state : {&has_death_, &has_failed_close_, &fails_close_}) *state = *state & !is_reported;
}

Certainty DiscardErrorModel::applies_after_death(const HostModel& host, ProcessId process_id) const {
  const StepIndex start_step = host.processes.at(process_id).start_step;
  const Certainty started_after_death = host.has_visible_processes
                                            ? Certainty{start_step >= first_death_step_, start_step >= last_death_step_}
                                            : kUnknown;
  return has_death_ & !(started_after_death & is_written_);
}

}  // namespace sparsefs::model
