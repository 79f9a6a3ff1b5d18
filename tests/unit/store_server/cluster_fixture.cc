#include "store_server/cluster_fixture.h"

#include <fcntl.h>

#include <future>

#include "base/file.h"
#include "store/cluster/membership.h"

namespace sparsefs::store_server {

StoreClusterTest::~StoreClusterTest() {
  store.reset();
  for (TestNode& node : nodes) node.thread.request_stop();
  nodes.clear();
  std::filesystem::remove_all(directory);
}

void StoreClusterTest::start_cluster(size_t node_count, store::ErasureScheme scheme, const StoreNodeOptions& options) {
  for (size_t index = 0; index < node_count; ++index) add_node(options);
  store = open_store(scheme);
}

std::unique_ptr<store::StoreBackend> StoreClusterTest::open_store(store::ErasureScheme scheme) {
  return unwrap(store::open_chunk_store({scheme.data_fragments, scheme.parity_fragments}, *server.http, etcd, context));
}

void StoreClusterTest::add_node(StoreNodeOptions options) {
  options.meta_endpoints = {server.options.client_address};
  options.name = std::format("store-{}", nodes.size());
  options.listen_address = server.options.client_address.substr(0, server.options.client_address.find(':')) + ":0";
  options.data_directory = directory / options.name;
  options.allow_fault_injection = true;
  nodes.push_back({std::move(options)});
  start_node(nodes.size() - 1);
  nodes.back().options.listen_address = unwrap(store::read_placement_map(etcd, context)).members().back().address;
}

void StoreClusterTest::start_node(size_t index) {
  const auto startup = std::make_shared<std::promise<Status>>();
  std::future<Status> result = startup->get_future();
  nodes[index].thread =
      std::jthread([this, startup, options = nodes[index].options](const std::stop_token& stop_token) {
        const Status status =
            run_store_node(options, server.tls, *server.http, etcd, [&] { startup->set_value({}); }, stop_token);
        if (!status) startup->set_value(status);
      });
  unwrap(result.get());
}

void StoreClusterTest::set_faults(size_t index, const store::NodeFaults& faults) {
  unwrap(store::set_node_faults(*server.http, nodes[index].options.listen_address, faults, context));
}

void StoreClusterTest::set_all_faults(const store::NodeFaults& faults) {
  for (size_t index = 0; index < nodes.size(); ++index) set_faults(index, faults);
}

store::NodeStatus StoreClusterTest::get_node_status(size_t index) {
  return unwrap(unwrap(store::query_store_nodes(*server.http, etcd, context)).at(index).status);
}

uint64_t StoreClusterTest::count_injected_faults(const std::string& kind) {
  uint64_t count = 0;
  for (store::NodeReport& report : unwrap(store::query_store_nodes(*server.http, etcd, context))) {
    if (report.status) count += report.status->injected_fault_counts[kind];
  }
  return count;
}

uint64_t StoreClusterTest::count_fragments() {
  uint64_t count = 0;
  for (const store::NodeReport& report : unwrap(store::query_store_nodes(*server.http, etcd, context))) {
    if (report.status) count += report.status->fragment_count;
  }
  return count;
}

void StoreClusterTest::put_chunks(size_t count, format::UploadId upload_id) {
  constexpr std::array<size_t, 6> kSizes = {8 * format::kBlockSize,       300,
                                            5 * format::kBlockSize - 9,   format::kBlockSize + 1,
                                            15 * format::kBlockSize + 77, 4 * format::kBlockSize};
  const size_t first = chunks.size();
  for (size_t index = first; index < first + count; ++index) {
    const format::VerifiedBlocks chunk = store::make_random_chunk(kSizes[index % kSizes.size()], index);
    chunks.emplace_back(store::make_chunk_ref(chunk, upload_id), chunk);
  }
  unwrap(ThreadPool("test-put", 8).run_parallel(count, 8, [&](size_t index) {
    return store->put(upload_id, chunks[first + index].second, context);
  }));
}

void StoreClusterTest::expect_readable(store::StoreBackend& reader) {
  unwrap(ThreadPool("test-get", 8).run_parallel(chunks.size(), 8, [&](size_t index) -> Status {
    const auto& [ref, chunk] = chunks[index];
    std::mt19937 random(index);
    const uint64_t offset = random() % ref.length;
    for (const ByteRange range : {ByteRange{0, ref.length},
                                  {offset, 1 + random() % (ref.length - offset)},
                                  {random() % ref.length, 1},
                                  {ref.length - 1, 1}}) {
      const ByteRange expected = format::align_to_blocks(range, ref.length);
      const format::VerifiedBlocks blocks = TRY(reader.get(ref, range, context));
      EXPECT_EQ(blocks.offset(), expected.offset);
      EXPECT_TRUE(store::have_equal_bytes(blocks.data(), chunk.data().slice(expected.offset, expected.length)));
    }
    return {};
  }));
}

size_t StoreClusterTest::count_fully_redundant_chunks() {
  return std::ranges::count_if(
      chunks, [&](const auto& entry) { return unwrap(store->verify(entry.first, context)).is_fully_redundant; });
}

Result<store::RedundancyScanReport> StoreClusterTest::try_redundancy_scan(store::ErasureScheme scheme) {
  store::PlacementCache placement(etcd, TRY(store::read_placement_map(etcd, context)), std::chrono::hours(1));
  store::NodeClient client(*server.http, placement);
  return store::run_redundancy_scan(client, etcd, scheme, context);
}

store::RepairResult StoreClusterTest::run_repair() {
  return unwrap(store->repair({0, Duration(0), Duration(0)}, context));
}

void StoreClusterTest::put_settled_chunks(size_t count, format::UploadId upload_id) {
  put_chunks(count, upload_id);
  repair_until_settled();
}

uint64_t StoreClusterTest::repair_until_settled() {
  uint64_t written_count = 0;
  wait_until([&] {
    const store::RepairResult result = run_repair();
    written_count += result.rebuilt_fragment_count + result.moved_fragment_count;
    return result.written_bytes == 0 && result.degraded_chunk_count == 0;
  });
  return written_count;
}

void StoreClusterTest::damage_data_files(size_t node, uint64_t offset) {
  for (const auto& entry : std::filesystem::directory_iterator(nodes[node].options.data_directory)) {
    if (entry.path().stem() != "data" || entry.file_size() == 0) continue;
    unwrap(unwrap(File::open(entry.path(), O_WRONLY)).write_at(offset, as_byte_span("damage")));
  }
}

void StoreClusterTest::replace_disk(size_t node) {
  stop_node(node);
  std::filesystem::remove_all(nodes[node].options.data_directory);
  start_node(node);
}

}  // namespace sparsefs::store_server
