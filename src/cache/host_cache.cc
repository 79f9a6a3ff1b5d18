#include "cache/host_cache.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kReadAheadThreadCount = 8;

// Half of the memory may be in flight, and three quarters unread. A window between the two keeps the store busy while
// the reader waits for one retried request.
uint64_t compute_max_window(const CacheOptions& options) { return options.memory_size / 10 * 7; }

}  // namespace

HostCache::HostCache(const CacheOptions& options, std::unique_ptr<DiskCache> disk, store::ChunkStore& store)
    : store_(store),
      cache_(std::move(disk), options.memory_size),
      trees_(std::bind_front(&HostCache::load_node, this), options.tree_memory_size),
      services_{cache_,
                trees_,
                read_ahead_pool_,
                std::make_shared<StoreSource>(store),
                compute_max_window(options),
                std::min(options.memory_size, options.max_written_size)},
      read_ahead_pool_("read-ahead", kReadAheadThreadCount) {}

// Fetches use peers_, whose server uses cache_, so no order of destruction is safe while they run.
HostCache::~HostCache() { cache_.get_fills().stop_fetches(); }

Result<std::unique_ptr<HostCache>> HostCache::create(const CacheOptions& options,
                                                     const std::filesystem::path& directory, const net::TlsOptions& tls,
                                                     store::ChunkStore& store, net::HttpClient& http,
                                                     HostLister list_hosts) {
  get_peer_received_counter();  // Reported even if the peer cache is off.
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory, error).available;
  if (error)
    return make_error(ErrorCode::kIo, "cannot use cache directory {}: {}", directory.string(), error.message());
  auto disk = TRY(DiskCache::create(directory, std::min(options.size, free_bytes / 4)));
  std::unique_ptr<HostCache> host(new HostCache(options, std::move(disk), store));
  if (options.use_peers)
    host->peers_ = TRY(PeerCache::start(options.peers, tls, host->cache_, store, http, std::move(list_hosts)));
  return host;
}

std::unique_ptr<FileChunkReader> HostCache::open_file(metadata::InodeId /*id*/) {
  return create_file_reader(services_, peers_ ? peers_->create_source() : services_.store_source);
}

// ExtentTrees caches the decoded nodes, so they pass through the block cache only to be shared with other hosts.
Result<Buffer> HostCache::load_node(const format::ChunkRef& chunk, const CallContext& context) {
  const auto source = peers_ && context.priority != Priority::kCommit ? peers_->find_popular_source() : nullptr;
  if (!source) return TRY(store_.get(chunk, {0, chunk.length}, context)).data();
  return cache_.read_range(chunk, {0, chunk.length}, source, context);
}

}  // namespace sparsefs::cache
