#include "vfs/names/cached_path_table.h"

#include <ranges>

#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxThreadCount = 512;
constexpr size_t kMaxStepCount = 64;

}  // namespace

bool CachedPathTable::may_use_cache(ThreadId thread_id) {
  const MutexLock lock(mutex_);
  const auto walk = walks_.find(thread_id);
  return walk == walks_.end() || environment_.services.clock.now() >= walk->second.bypass_end_time;
}

void CachedPathTable::record_step(ThreadId thread_id, const EntryName& name, InodeId inode_id) {
  const MutexLock lock(mutex_);
  std::deque<Step>& steps = access_walk(thread_id).steps;
  std::erase_if(steps, [&](const Step& step) { return step.first == name; });
  if (steps.size() == kMaxStepCount) steps.pop_front();
  steps.emplace_back(name, inode_id);
}

Status CachedPathTable::check_steps(ThreadId thread_id, const CallContext& context) {
  std::deque<Step> steps;
  {
    const MutexLock lock(mutex_);
    if (const auto walk = walks_.find(thread_id); walk != walks_.end()) steps.swap(walk->second.steps);
  }
  if (steps.empty()) return {};
  etcd::Transaction read;
  for (const Step& step : steps) read.add_get({metadata::keys::format_entry(step.first)});
  const auto result = TRY(environment_.services.directory_tree.get_etcd().execute(read, context));
  for (const auto& [step, entry] : std::views::zip(steps, result.results)) {
    if (!entry.empty() && TRY(metadata::decode_entry(entry.front())).id == step.second) continue;
    const MutexLock lock(mutex_);
    access_walk(thread_id).bypass_end_time = environment_.services.clock.now() + environment_.options.cache_timeout;
    return make_error(ErrorCode::kStale, "the cached name {} has changed", metadata::quote_name(step.first.name));
  }
  return {};
}

CachedPathTable::Walk& CachedPathTable::access_walk(ThreadId thread_id) {
  if (walks_.size() == kMaxThreadCount && !walks_.contains(thread_id))
    walks_.erase(std::ranges::min_element(walks_, {}, [](const auto& walk) { return walk.second.use_time; }));
  Walk& walk = walks_[thread_id];
  walk.use_time = environment_.services.clock.now();
  return walk;
}

}  // namespace sparsefs::vfs
