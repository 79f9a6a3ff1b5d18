#include "maintenance/recovery/metadata_restore.h"

#include <spdlog/spdlog.h>

#include "etcd/log_record.h"
#include "maintenance/collection/mark.h"
#include "maintenance/recovery/catalog_restore.h"
#include "maintenance/recovery/stored_backup.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "store/anchor/node_anchor.h"
#include "store/s3/s3_move_notice.h"

namespace sparsefs::maintenance {
namespace {

using Kind = RestoreOutcome::Kind;

// A file is restored as a copy, or below format version 5, without the chunk store too.
constexpr Duration kOptionalStoreTimeout = std::chrono::seconds(20);

etcd::EtcdOptions make_restorer_options(etcd::EtcdOptions options) {
  options.is_restorer = true;
  return options;
}

Result<bool> has_log_format(const metadata::BackupContents& backup) {
  const auto format = std::ranges::find(backup.keys, metadata::keys::kFormat, &etcd::Put::key);
  return format != backup.keys.end() &&
         TRY(metadata::decode_format_version(format->value)) >= etcd::kMinLogFormatVersion;
}

class MetadataRestore {
 public:
  explicit MetadataRestore(const RestoreEnvironment& environment) : environment_(environment) {}

  Result<RecoveryStore> open_store(Duration timeout = Duration::max()) {
    const ContextFactory contexts(std::min(timeout, contexts_.get_timeout()), Priority::kMaintenance,
                                  contexts_.get_stop_token());
    return open_recovery_store(environment_.store, environment_.http, etcd_, contexts);
  }

  LogRecovery make_recovery(RecoveryStore& store) { return {etcd_, store, contexts_}; }

  // The catalog of format version 4 stands in until the log has its first checkpoint.
  Result<std::vector<metadata::ImageRoot>> list_backups(RecoveryStore& store) {
    if (store.has_log) {
      auto backups = make_recovery(store).list_backups();
      if (!has_error_code(backups, ErrorCode::kNotFound)) return backups;
    }
    return list_catalog_backups(environment_, etcd_);
  }

  Result<RestoreOutcome> restore_from_store(const RestoreRequest& request) {
    RecoveryStore store = TRY(open_store());
    if (!store.has_log) return restore_from_catalog(environment_, etcd_, request);
    if (environment_.store.s3) TRY(check_prefix_not_left(store));
    if (!request.backup_id) {
      auto summary = make_recovery(store).recover_confirmed_state(request.overwrite);
      if (!has_error_code(summary, ErrorCode::kNotFound)) return finish(Kind::kRecovery, TRY(std::move(summary)));
      spdlog::warn("{}, so the newest backup is restored", summary.error().message);
    }
    auto backup = TRY(read_stored_backup(*store.chunks, TRY(list_backups(store)), request.backup_id, contexts_));
    return finish(Kind::kRollback, TRY(make_recovery(store).roll_back(std::move(backup), request.overwrite)));
  }

  Result<RestoreOutcome> restore_file(const RestoreRequest& request) {
    metadata::BackupContents backup = TRY(metadata::read_backup(request.path));
    Result<RecoveryStore> store = open_store(kOptionalStoreTimeout);
    if (store && store->has_log && store->serves_etcd) {
      TRY(make_recovery(*store).check_log_not_taken());
      return finish(Kind::kRollback, TRY(make_recovery(*store).roll_back(std::move(backup), request.overwrite)));
    }
    if (TRY(was_attached_to_log(etcd_, contexts_.make_context()))) {
      return make_error(ErrorCode::kUnavailable, "nothing was restored, because a rollback needs the chunk store: {}",
                        store ? "it has no log" : store.error().message);
    }
    if (!(store && store->has_log) && !TRY(has_log_format(backup))) {
      return restore_from_catalog(environment_, etcd_, request);
    }
    // Nodes that run without reporting to this etcd use another one. Otherwise a rollback may be meant.
    if (!store && !environment_.store.s3 && !TRY(has_running_node(backup))) {
      return make_error(store.error().code, "nothing was restored, because {}", store.error().message);
    }
    if (!store && environment_.store.s3) spdlog::warn("the bucket was not checked: {}", store.error().message);
    return restore_copy(std::move(backup), request.overwrite);
  }

 private:
  Status check_prefix_not_left(RecoveryStore& store) {
    const store::S3Options& options = environment_.store.s3.value();
    const CallContext context = contexts_.make_context();
    const Result<VersionedLogState> log = read_log_state(*store.anchor, context);
    if (!log && is_loss(log.error())) return {};  // The restore reports that, with its remedy.
    const LogState state = TRY(log).state;
    const auto bucket = TRY(store::open_s3_bucket(options, context));
    const auto notice = TRY(store::read_move_notice(*bucket, state.generation_id, context));
    if (!notice || state.last_record.sequence >= notice->sequence) return {};
    return make_error(ErrorCode::kConflict,
                      "nothing was restored, because {} is an outdated copy: the cluster has moved to {}. Check "
                      "s3.endpoint, s3.bucket and s3.prefix. To give up every later commit, delete the object {}",
                      options.format_location(), notice->destination,
                      store::format_move_notice_key(state.generation_id));
  }

  Result<bool> has_running_node(const metadata::BackupContents& backup) {
    const auto key = std::ranges::find(backup.keys, metadata::keys::kStorePlacement, &etcd::Put::key);
    if (key == backup.keys.end()) return false;
    const auto map = TRY(store::PlacementMap::parse(key->value));
    const auto anchor = store::open_node_anchor(
        environment_.http, map, [&](const CallContext&) -> Result<store::PlacementMap> { return map; },
        environment_.store.parity_fragments);
    return anchor->read_surviving_value(contexts_.make_context()).has_value();
  }

  Result<RestoreOutcome> restore_copy(metadata::BackupContents backup, bool overwrite) {
    TRY(adopt_placement_map(environment_.http, etcd_, backup, contexts_.make_context()));
    // At an earlier version, this etcd would confirm commits that the log lacks.
    if (!TRY(has_log_format(backup))) {
      for (etcd::Put& key : backup.keys) {
        if (key.key == metadata::keys::kFormat) key.value = metadata::encode_format_version(etcd::kMinLogFormatVersion);
      }
    }
    const metadata::BackupSummary summary = TRY(metadata::restore_contents(
        environment_.http, environment_.etcd, std::move(backup), overwrite, contexts_.make_pass_context()));
    return finish(Kind::kCopy, {summary.sequence, summary.key_count});
  }

  RestoreOutcome finish(Kind kind, RecoverySummary summary) {
    adopt_s3_prefix(environment_);
    return {kind, std::move(summary)};
  }

  const RestoreEnvironment& environment_;
  const ContextFactory& contexts_ = environment_.contexts;
  etcd::EtcdClient etcd_{environment_.http, make_restorer_options(environment_.etcd)};
};

}  // namespace

Result<RestoreOutcome> restore_metadata(const RestoreEnvironment& environment, const RestoreRequest& request) {
  MetadataRestore restore(environment);
  return request.path.empty() ? restore.restore_from_store(request) : restore.restore_file(request);
}

Result<std::vector<metadata::ImageRoot>> list_stored_backups(const RestoreEnvironment& environment) {
  MetadataRestore restore(environment);
  RecoveryStore store = TRY(restore.open_store());
  return restore.list_backups(store);
}

Result<bool> run_log_operation(const RestoreEnvironment& environment,
                               const std::function<Status(LogRecovery&)>& operation) {
  MetadataRestore restore(environment);
  RecoveryStore store = TRY(restore.open_store());
  if (!store.has_log) return false;
  LogRecovery recovery = restore.make_recovery(store);
  TRY(operation(recovery));
  return true;
}

}  // namespace sparsefs::maintenance
