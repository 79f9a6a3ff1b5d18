#include "metadata_server/raft_log.h"

#include <fcntl.h>

#include "base/file.h"
#include "etcd/etcd_admin.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata_server {
namespace {

TEST(RaftLogTest, ReadsTheLastIntactEntryOfARealLog) {
  TestEtcd server;
  const std::filesystem::path directory = server.options.data_directory / "etcd";
  EXPECT_EQ(unwrap(read_log_summary(directory)).position, LogPosition());
  server.start();
  etcd::EtcdClient client(*server.http, {{server.options.client_address}});
  for (int index = 0; index < 10; ++index) {
    unwrap(client.execute({.on_success = {etcd::Put{"key", std::format("value-{}", index)}}}, make_context()));
  }
  server.stop();
  const LogPosition position = unwrap(read_log_summary(directory)).position;
  EXPECT_GE(position.term, 2);
  EXPECT_GE(position.index, 12);

  const std::filesystem::path segment = directory / "member/wal/0000000000000000-0000000000000000.wal";
  const size_t offset = unwrap(read_file(segment)).rfind("value-9");
  unwrap(unwrap(File::open(segment, O_WRONLY)).write_at(offset, as_byte_span("x")));
  EXPECT_EQ(unwrap(read_log_summary(directory)).position, (LogPosition{position.term, position.index - 1}));
}

TEST(RaftLogTest, EtcdStartsPastARaisedTermThatReplacedATornTail) {
  TestEtcd server;
  const std::filesystem::path directory = server.options.data_directory / "etcd";
  server.start();
  etcd::EtcdClient client(*server.http, {{server.options.client_address}});
  unwrap(client.execute({.on_success = {etcd::Put{"key", "value"}}}, make_context()));
  server.stop();
  const LogSummary before = unwrap(read_log_summary(directory));
  const std::filesystem::path segment = directory / "member/wal/0000000000000000-0000000000000000.wal";
  const size_t end_offset = unwrap(read_file(segment)).find_last_not_of('\0') / 8 * 8 + 16;
  unwrap(unwrap(File::open(segment, O_WRONLY)).write_at(end_offset, as_byte_span(std::string(100, 'x'))));

  // Terms of 1 to 8 bytes give every size of padding.
  for (int shift = 6; shift < 56; shift += 7) {
    unwrap(raise_log_term(directory, uint64_t{1} << shift));
    unwrap(raise_log_term(directory, 3));
    LogSummary expected = before;
    expected.term = uint64_t{1} << shift;
    ASSERT_EQ(unwrap(read_log_summary(directory)), expected);
  }
  server.start();
  const auto barrier =
      unwrap(etcd::EtcdAdmin(*server.http, server.options.client_address).commit_barrier(make_context()));
  EXPECT_EQ(barrier.term, (uint64_t{1} << 55) + 1);
  EXPECT_EQ(barrier.cluster_id, before.identity.cluster_id);
  EXPECT_EQ(unwrap(client.get("key", make_context())).value().value, "value");
}

}  // namespace
}  // namespace sparsefs::metadata_server
