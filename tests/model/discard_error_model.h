#pragma once

#include "model/handle_model.h"

namespace sparsefs::model {

// The one EIO by which a host reports that it discarded acknowledged changes of one file. It outlives the handles.
class DiscardErrorModel {
 public:
  // The writers died from `first_death_step` to `last_death_step`.
  void record_discard(Certainty needs_error, StepIndex first_death_step, StepIndex last_death_step);
  void record_write(Certainty has_written) { is_written_ = is_written_ | has_written; }

  // Whether an fsync, a rename or a writer's close by the process gets the error.
  Certainty applies_to_process(const HostModel& host, ProcessId process_id) const;
  void record_report(Certainty is_reported) { is_pending_ = is_pending_ & !is_reported; }

 private:
  Certainty is_pending_;
  Certainty is_written_;  // Since the discard.
  StepIndex first_death_step_ = 0;
  StepIndex last_death_step_ = 0;
};

}  // namespace sparsefs::model
