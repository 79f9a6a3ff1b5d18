#include "cli/filesystem_creation.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/word_reader.h"
#include "cli/connection.h"
#include "local_cluster/state.h"
#include "metadata/filesystem_binding.h"
#include "metadata/keys.h"
#include "metadata/namespace/namespace.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kCheckpointTimeout = std::chrono::seconds(10);

}  // namespace

Result<bool> create_filesystem(const config::Config& config, uint64_t store_node_count,
                               const std::stop_token& stop_token) {
  const ContextFactory contexts{config.connect_timeout, Priority::kCommit, stop_token};
  const Connection connection = TRY(connect_to_metadata(config, stop_token));
  etcd::KeyValueStore& etcd = *connection.etcd;
  const auto has_filesystem = [&]() -> Result<bool> {
    return TRY(etcd.get(metadata::keys::kFormat, contexts.make_context())).has_value();
  };
  if (TRY(has_filesystem())) return false;
  if (!config.store.s3) TRY(metadata::wait_for_store_nodes(etcd, store_node_count, contexts.make_context()));
  // This binds a bucket, or fails if that has the data of another cluster.
  maintenance::LogWriter& writer = *TRY(connection.log->open_writer(contexts.make_context()));
  const auto log = writer.get_services().anchor.read(contexts.make_context());
  if (log && !TRY(has_filesystem())) {
    return make_error(ErrorCode::kConflict,
                      "the chunk store has the metadata log of a lost filesystem: run `sparsefs metadata restore "
                      "--from-store`");
  }
  if (!has_error_code(log, ErrorCode::kNotFound)) TRY(log);
  TRY(connection.log->prepare_store(contexts.make_context()));
  TRY(metadata::Namespace::open(etcd, contexts.make_context()));
  if (etcd.get_format_version() < etcd::kMinLogFormatVersion) return true;
  const Status checkpoint = maintenance::ensure_checkpoint(writer, {kCheckpointTimeout, Priority::kCommit, stop_token});
  if (!checkpoint) spdlog::warn("the metadata log gets its first checkpoint later: {}", checkpoint.error().message);
  return true;
}

Status create_requested_filesystem(const config::Config& config, const std::filesystem::path& directory,
                                   const std::stop_token& stop_token) {
  const std::filesystem::path path = directory / local_cluster::kFormatRequestName;
  const Result<std::string> request = read_file(path);
  if (has_error_code(request, ErrorCode::kNotFound)) return {};
  const std::optional<uint64_t> store_node_count = parse_integer<uint64_t>(TRY(request));
  if (!store_node_count) return make_error(ErrorCode::kCorrupt, "{} has no number of store nodes", path.string());
  TRY(create_filesystem(config, *store_node_count, stop_token));
  // A container may have the directory read-only. The number of nodes keeps a second use safe.
  std::error_code ignored;
  remove(path, ignored);
  return {};
}

}  // namespace sparsefs::cli
