#include "maintenance/compaction/source_reader.h"

#include "base/metrics.h"
#include "base/stop_token_union.h"

namespace sparsefs::maintenance {

Result<bool> SourceReader::run_unpinned_job(const ContextFactory& contexts, const RetentionCheck& is_retained,
                                            const Job& job) {
  static auto& restart_count =
      get_counter("compaction_restarts", "Examinations that ended because a revision was no longer retained");
  const std::stop_source cancellation;
  const StopTokenUnion stop_tokens(contexts.get_stop_token(), cancellation.get_token());
  std::list<RunningJob>::iterator registration;
  {
    const MutexLock lock(mutex_);
    registration = jobs_.insert(jobs_.end(), {stop_tokens.get_token(), cancellation, &is_retained});
  }
  const Status status = job({contexts.get_timeout(), Priority::kMaintenance, stop_tokens.get_token()});
  {
    const MutexLock lock(mutex_);
    jobs_.erase(registration);
  }
  if (status) return true;
  const bool may_lack_chunk =
      status.error().code == ErrorCode::kCorrupt || status.error().code == ErrorCode::kUnavailable;
  if (!cancellation.stop_requested() && (!may_lack_chunk || TRY(is_retained()))) return std::unexpected(status.error());
  restart_count.Increment();
  return false;
}

Result<format::VerifiedBlocks> SourceReader::read_chunk(const format::ChunkRef& chunk, ByteRange range,
                                                        const CallContext& context) {
  if (std::optional<RunningJob> job = find_job(context)) {
    const Duration timeout = stall_timeout_ * (1 + range.length / (512 * kKiB));
    Result<format::VerifiedBlocks> blocks = get_chunk(chunk, range, context.with_timeout(timeout));
    if (!has_error_code(blocks, ErrorCode::kUnavailable) || context.is_expired()) return blocks;
    if (!TRY((*job->is_retained)())) {
      job->cancellation.request_stop();
      return blocks;
    }
  }
  return get_chunk(chunk, range, context);
}

std::optional<SourceReader::RunningJob> SourceReader::find_job(const CallContext& context) const {
  const MutexLock lock(mutex_);
  const auto job = std::ranges::find(jobs_, context.stop_token, &RunningJob::stop_token);
  return job == jobs_.end() ? std::nullopt : std::optional(*job);
}

Result<format::VerifiedBlocks> SourceReader::get_chunk(const format::ChunkRef& chunk, ByteRange range,
                                                       const CallContext& context) {
  Result<format::VerifiedBlocks> blocks = store_.get(chunk, range, context);
  if (has_error_code(blocks, ErrorCode::kNotFound)) blocks.error().code = ErrorCode::kCorrupt;
  return blocks;
}

}  // namespace sparsefs::maintenance
