#pragma once

#include "store/cluster/node_faults.h"
#include "store/cluster/node_status.h"
#include "store/cluster/redundancy_scan.h"
#include "store/store_factory.h"
#include "store_server/store_node.h"
#include "support/etcd_fixture.h"
#include "support/random_chunk.h"

namespace sparsefs::store_server {

// Real store nodes on threads of this process, with their own directories and sockets, and a real etcd.
class StoreClusterTest : public MetadataTest {
 protected:
  struct TestNode {
    StoreNodeOptions options;
    std::jthread thread;
  };

  ~StoreClusterTest() override;

  // Starts the nodes and opens `store`.
  void start_cluster(size_t node_count, store::ErasureScheme scheme, const StoreNodeOptions& options = {});
  std::unique_ptr<store::StoreBackend> open_store(store::ErasureScheme scheme);
  void add_node(StoreNodeOptions options = {});
  void start_node(size_t index);
  void stop_node(size_t index) { nodes[index].thread = {}; }
  void set_faults(size_t index, const store::NodeFaults& faults);
  void set_all_faults(const store::NodeFaults& faults);
  store::NodeStatus get_node_status(size_t index);
  uint64_t count_injected_faults(const std::string& kind);
  uint64_t count_fragments();

  // Stores `count` new chunks of mixed sizes, and appends them to `chunks`.
  void put_chunks(size_t count, format::UploadId upload_id = 1);
  // Reads all of `chunks`, whole and in ranges.
  void expect_readable(store::StoreBackend& reader);
  size_t count_fully_redundant_chunks();
  Result<store::RedundancyScanReport> try_redundancy_scan(store::ErasureScheme scheme);
  store::RepairResult run_repair();
  // Returns the number of fragments written.
  uint64_t repair_until_settled();
  // Starts from a state in which every fragment is on one of its candidates and nowhere else.
  void put_settled_chunks(size_t count, format::UploadId upload_id = 1);
  void damage_data_files(size_t node, uint64_t offset);
  // Restarts the node with an empty directory.
  void replace_disk(size_t node);

  const std::filesystem::path directory = server.directory / generate_random_id();
  std::vector<TestNode> nodes;
  std::unique_ptr<store::StoreBackend> store;
  std::vector<std::pair<format::ChunkRef, format::VerifiedBlocks>> chunks;
};

}  // namespace sparsefs::store_server
