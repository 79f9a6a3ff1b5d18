#pragma once

#include <string>

#include "base/result.h"

namespace sparsefs {

// What tracefs says about one of the kernel's tracepoints.
class TracepointFormat {
 public:
  // `name` is such as "signal/signal_generate". Needs root, and CAP_SYS_ADMIN if tracefs is not mounted.
  static Result<TracepointFormat> load(std::string_view name);

  // For perf_event_attr::config.
  Result<uint64_t> get_id() const { return find_number_after("\nID: "); }
  Result<uint64_t> get_field_offset(std::string_view field_name) const;

 private:
  Result<uint64_t> find_number_after(std::string_view prefix) const;

  std::string name_;
  std::string text_;
};

}  // namespace sparsefs
