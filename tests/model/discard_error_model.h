#pragma once

#include <set>

#include "model/handle_model.h"

namespace sparsefs::model {

// The errors by which a host reports that it discarded acknowledged changes of one file: one of an fsync or a rename,
// and before that those of the closes of one handle, if no close had failed. They outlive the handles.
class DiscardErrorModel {
 public:
  // `is_unreported`: no close has failed for the changes, whose writers died from `first_death_step` to
  // `last_death_step`. The first of the changes was made at `first_change_step`.
  void record_discard(Certainty is_discarded, Certainty is_unreported, StepIndex first_death_step,
                      StepIndex last_death_step, StepIndex first_change_step, StepIndex step);
  // An fsync, an unlock or a rename by the process has failed.
  void record_seen_failure(ProcessId process_id) { informed_processes_.insert(process_id); }
  void record_write(Certainty has_written) { is_written_ = is_written_ | has_written; }

  // Whether an fsync or a rename by the process gets the error.
  Certainty applies_to_process(const HostModel& host, ProcessId process_id) const;
  // The same for a writer's close. `has_failed_before`: so did an earlier close of the handle.
  Certainty applies_to_close(const HostModel& host, ProcessId process_id, Certainty has_failed_before) const;
  // By an fsync or a rename. A truncation to 0 has the same effect.
  void record_report(Certainty is_reported);
  void record_close_report(Certainty is_reported) { fails_close_ = fails_close_ & !is_reported; }

 private:
  Certainty applies_after_death(const HostModel& host, ProcessId process_id) const;

  Certainty has_death_;
  Certainty has_failed_close_;
  Certainty fails_close_;
  Certainty is_written_;  // Since the last discard.
  StepIndex first_death_step_ = 0;
  StepIndex last_death_step_ = 0;
  StepIndex first_change_step_ = 0;  // A process that started earlier is older than the last certain discard.
  std::set<ProcessId> informed_processes_;
};

}  // namespace sparsefs::model
