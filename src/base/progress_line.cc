#include "base/progress_line.h"

#include <unistd.h>

#include <format>
#include <iostream>

namespace sparsefs {
namespace {

constexpr std::string_view kEraseLine = "\r\033[K";

}  // namespace

ProgressLine::ProgressLine() : is_terminal_(::isatty(STDERR_FILENO)) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) std::cerr << kEraseLine;
}

void ProgressLine::update(std::string_view text) {
  if (!is_terminal_ || SteadyClock::now() < next_draw_time_) return;
  next_draw_time_ = make_deadline(Duration(100));
  std::cerr << std::format("{}{}", kEraseLine, text);
}

}  // namespace sparsefs
