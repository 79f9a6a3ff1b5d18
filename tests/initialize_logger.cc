// Creates the default logger before any thread starts, as the product's main() does. spdlog is not instrumented, so
// ThreadSanitizer reports a race if two threads log a program's first messages.
#include <spdlog/spdlog.h>

namespace {

[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace
