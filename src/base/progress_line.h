#pragma once

#include <string_view>

#include "base/units.h"

namespace sparsefs {

// One line on standard error that is redrawn in place, only if that is a terminal. Not thread-safe.
class ProgressLine {
 public:
  ProgressLine();
  // Erases the line.
  ~ProgressLine();

  // Redraws at most 10 times a second.
  void update(std::string_view text);
  bool is_terminal() const { return is_terminal_; }

 private:
  const bool is_terminal_;
  SteadyClock::time_point next_draw_time_;
};

}  // namespace sparsefs
