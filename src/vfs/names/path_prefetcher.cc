#include "vfs/names/path_prefetcher.h"

#include <ranges>

#include "base/metrics.h"
#include "vfs/control/control_names.h"

namespace sparsefs::vfs {
namespace {

// Releases the pin of a walk that the kernel has ended without a request, as with EACCES.
constexpr Duration kWalkTimeout{1000};
// A read that mispredicts the inode of its first name corrects the prediction for the second.
constexpr size_t kMaxReadCount = 2;

struct PathSuffix {
  std::vector<std::string> names;
  bool is_complete = false;  // The last name is that of the path.
};

// Guesses that the kernel is at the last component of `path` that is called `name`. A wrong guess only costs time.
PathSuffix find_suffix_after(std::string_view path, std::string_view name) {
  PathSuffix suffix;
  for (const auto range : std::views::split(path, '/')) {
    const std::string_view component(range);
    if (component == name) {
      suffix = {.is_complete = true};
    } else if (component == ".." || component == kControlDirectoryName || component.size() > metadata::kMaxNameLength) {
      suffix.is_complete = false;
    } else if (suffix.is_complete && !component.empty() && component != ".") {
      suffix.names.emplace_back(component);
    }
  }
  return suffix;
}

}  // namespace

PathPrefetcher::PathPrefetcher(const Environment& environment, InodeTable& inodes, NameLocks& name_locks)
    : clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks),
      expiry_thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(kWalkTimeout, stop_token)) remove_expired_walks();
      }) {}

Result<std::optional<PathPrefetcher::Entry>> PathPrefetcher::fetch_entry(ThreadId thread_id, const EntryName& name,
                                                                         const CallContext& context) {
  static auto& hit_count = get_counter("prefetched_lookups", "Lookups answered by an earlier read of their call");
  Walk walk = take_walk(thread_id);
  const std::optional<CallId> call_id = processes_.identify_path_call(thread_id);
  if (!call_id) return std::nullopt;
  if (walk.call_id == *call_id && !walk.entries.empty() && walk.entries.front().name == name) {
    hit_count.Increment();
  } else {
    const std::optional<PathArgument> argument = processes_.read_path_argument(thread_id);
    if (!argument) return std::nullopt;
    walk = {};
    for (size_t read_count = 0; walk.entries.empty(); ++read_count) {
      if (read_count == kMaxReadCount) return std::nullopt;
      walk = TRY(read_walk(*call_id, name, *argument, context));
    }
  }
  Entry entry = std::move(walk.entries.front());
  walk.entries.pop_front();
  store_walk(thread_id, std::move(walk));
  return entry;
}

std::optional<PathPrefetcher::PinnedHead> PathPrefetcher::take_head(ThreadId thread_id, InodeId inode_id) {
  Walk walk = take_walk(thread_id);
  if (!walk.pinned_head || walk.pinned_head->head.inode.id != inode_id) return std::nullopt;
  if (processes_.identify_path_call(thread_id) != walk.call_id) return std::nullopt;
  // Later opens join this base, so it must not be older than one that this host has used, on whichever kernel inode.
  if (inodes_.get_base_version(inode_id) != walk.pinned_head->base_version) return std::nullopt;
  return std::move(walk.pinned_head);
}

Result<PathPrefetcher::Walk> PathPrefetcher::read_walk(CallId call_id, const EntryName& name,
                                                       const PathArgument& argument, const CallContext& context) {
  const PathSuffix suffix = find_suffix_after(argument.path, name.name);
  const std::vector<metadata::PathStep> steps = directory_tree_.predict_path(name, suffix.names);
  const auto fetch_time = clock_.now();
  Walk walk{call_id};
  for (const auto& step : steps) walk.entries.push_back({step.name, name_locks_.get_version(step.name), fetch_time});
  const InodeId last_id = steps.back().inode_id;
  const uint64_t base_version = inodes_.get_base_version(last_id);
  const bool pins_head = argument.is_read_only_open && suffix.is_complete && steps.size() > suffix.names.size() &&
                         steps.back().may_be_regular && !inodes_.find_open_node(last_id);

  metadata::PathInodes path = TRY(directory_tree_.read_path(steps, pins_head ? &session_ : nullptr, context));
  walk.entries.resize(path.inodes.size());
  for (auto [entry, inode] : std::views::zip(walk.entries, path.inodes)) entry.inode = std::move(inode);
  if (path.pinned_head) walk.pinned_head = {*std::move(path.pinned_head), base_version, fetch_time};
  return walk;
}

PathPrefetcher::Walk PathPrefetcher::take_walk(ThreadId thread_id) {
  const MutexLock lock(mutex_);
  const auto stored = walks_.extract(thread_id);
  return stored ? std::move(stored.mapped()) : Walk();
}

void PathPrefetcher::store_walk(ThreadId thread_id, Walk walk) {
  if (walk.entries.empty() && !walk.pinned_head) return;
  walk.expiry = clock_.now() + kWalkTimeout;
  const MutexLock lock(mutex_);
  walks_[thread_id] = std::move(walk);
}

void PathPrefetcher::remove_expired_walks() {
  const MutexLock lock(mutex_);
  std::erase_if(walks_, [now = clock_.now()](const auto& entry) { return entry.second.expiry <= now; });
}

}  // namespace sparsefs::vfs
