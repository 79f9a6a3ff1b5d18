#include <cmath>

#include "base/config_reader.h"
#include "cli/command.h"
#include "cli/output.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class StatsCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("MOUNTPOINT", &mountpoint_, "A mount, or any path in it");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    nlohmann::json stats = TRY(fuse::query_mount(mountpoint_, {{"command", "stats"}}));
    TableRows rows;
    for (const auto& [name, value] : stats.items()) {
      // Metrics are doubles, but scripts expect a count to be an integer.
      const double number = value.get<double>();
      if (number == std::trunc(number) && std::abs(number) < 0x1p63) value = static_cast<int64_t>(number);
      const bool is_size = name.ends_with("_bytes") && number >= kKiB;
      rows.push_back({name, value.dump(), is_size ? format_byte_size(value.get<uint64_t>()) : ""});
    }
    output_.print(stats, format_table(rows));
    return {};
  }

 private:
  std::filesystem::path mountpoint_;
  OutputFormat output_;
};

const CommandRegistration<StatsCommand> registration("stats", "Print a mount's counters");

}  // namespace
}  // namespace sparsefs::cli
