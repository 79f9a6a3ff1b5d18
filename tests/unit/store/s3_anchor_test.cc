#include "store/anchor/s3_anchor.h"

#include <random>

#include "support/anchor_workload.h"
#include "support/etcd_fixture.h"

namespace sparsefs::store {
namespace {

struct FakeServer {
  Mutex mutex;
  std::map<std::string, TaggedObject> objects;
  std::minstd_rand random;
  bool ignores_if_match = false;
  bool ignores_if_none_match = false;
  bool accepts_if_match_if_absent = false;  // As MinIO before September 2025.
  bool is_full = false;
  double fault_rate = 0;  // For each of: a lost request, a lost reply, a repeated request, a reply without proof.
  int request_count = 0;

  bool draw_fault() { return std::bernoulli_distribution(fault_rate)(random); }
  Result<std::string> replace_object(const std::string& key, const Buffer& body, const std::string& etag) {
    if (is_full) return make_error(ErrorCode::kNoSpace, "the bucket is full");
    const auto object = objects.find(key);
    if (object == objects.end()) {
      if (!etag.empty() && !accepts_if_match_if_absent) return make_error(ErrorCode::kNotFound, "NoSuchKey");
    } else if (etag.empty() ? !ignores_if_none_match : etag != object->second.etag && !ignores_if_match) {
      return make_error(ErrorCode::kExists, "PreconditionFailed");
    }
    return (objects[key] = {body, encode_hex(compute_hash({body.span()}).bytes)}).etag;
  }
};

class FakeBucket final : public S3Bucket {
 public:
  explicit FakeBucket(FakeServer& server) : server_(server) {}

  Result<std::string> replace_object(const std::string& key, const Buffer& body, const std::string& etag,
                                     const CallContext& /*context*/) override {
    const MutexLock lock(server_.mutex);
    ++server_.request_count;
    if (server_.draw_fault()) return make_error(ErrorCode::kUnavailable, "lost request");
    if (server_.draw_fault()) std::ignore = server_.replace_object(key, body, etag);
    const std::string new_etag = TRY(server_.replace_object(key, body, etag));
    if (server_.draw_fault()) return make_error(ErrorCode::kUnavailable, "lost reply");
    return server_.draw_fault() ? "" : new_etag;
  }
  Result<TaggedObject> get_tagged_object(const std::string& key, uint64_t /*max_size*/,
                                         const CallContext& /*context*/) override {
    const MutexLock lock(server_.mutex);
    ++server_.request_count;
    if (server_.draw_fault()) return make_error(ErrorCode::kUnavailable, "lost request");
    if (!server_.objects.contains(key)) return make_error(ErrorCode::kNotFound, "NoSuchKey");
    return server_.objects.at(key);
  }
  Status put_object(const std::string& key, const Buffer& body, bool /*only_if_absent*/,
                    const CallContext& /*context*/) override {
    const MutexLock lock(server_.mutex);
    server_.objects[key] = {body, generate_random_id()};
    return {};
  }
  Result<Buffer> get_object(const std::string&, ByteRange, const CallContext&) override { return make_failure(); }
  Result<ObjectPage> list_objects(const std::string&, const std::string&, const CallContext&) override {
    return make_failure();
  }
  Status delete_objects(std::vector<std::string>&, const CallContext&) override { return make_failure(); }

 private:
  static std::unexpected<Error> make_failure() { return make_error(ErrorCode::kIo, "unexpected request"); }

  FakeServer& server_;
};

class S3AnchorTest : public testing::Test {
 protected:
  std::unique_ptr<Anchor> open_anchor() { return open_s3_anchor(std::make_unique<FakeBucket>(server)); }

  FakeServer server;
  const std::unique_ptr<Anchor> anchor = open_anchor();
  const CallContext context = make_context();
};

TEST_F(S3AnchorTest, CreatesReadsAndSwapsWithOneRequest) {
  EXPECT_ERROR(anchor->read(context), kNotFound);
  const AnchorVersion first = unwrap(anchor->create("first", context));
  EXPECT_ERROR(open_anchor()->create("again", context), kExists);
  server.request_count = 0;
  const AnchorVersion second = unwrap(anchor->compare_and_swap(first, "second", context));
  EXPECT_EQ(server.request_count, 1);
  EXPECT_ERROR(anchor->compare_and_swap(first, "stale", context), kConflict);
  EXPECT_EQ(unwrap(open_anchor()->read(context)).version, second);
  server.is_full = true;
  EXPECT_ERROR(anchor->compare_and_swap(second, "third", context), kNoSpace);
}

TEST_F(S3AnchorTest, RefusesAServerThatIgnoresACondition) {
  const AnchorVersion version = unwrap(anchor->create("first", context));
  server.ignores_if_match = true;
  EXPECT_ERROR(open_anchor()->compare_and_swap(version, "second", context), kUnsupported);
  server.ignores_if_match = false;
  server.ignores_if_none_match = true;
  server.objects.clear();
  EXPECT_ERROR(open_anchor()->create("first", context), kUnsupported);
  EXPECT_ERROR(anchor->read(context), kNotFound);
}

TEST_F(S3AnchorTest, SwapDoesNotCreateTheAnchorInAnotherPrefix) {
  const AnchorVersion version = unwrap(anchor->create("first", context));
  server.accepts_if_match_if_absent = true;
  server.objects.clear();
  EXPECT_ERROR(open_anchor()->compare_and_swap(version, "second", context), kConflict);
  EXPECT_ERROR(anchor->read(context), kNotFound);
}

TEST_F(S3AnchorTest, ForcedCreationReplacesACorruptObject) {
  unwrap(anchor->create("first", context));
  server.objects.at("anchor").body.span().back() ^= 1;
  EXPECT_ERROR(anchor->read(context), kCorrupt);
  EXPECT_ERROR(open_anchor()->create("again", context), kCorrupt);
  const AnchorVersion version = unwrap(anchor->force_create({}, "forced", context));
  unwrap(anchor->compare_and_swap(version, "next", context));
  EXPECT_EQ(unwrap(anchor->read(context)).content, "next");
}

TEST_F(S3AnchorTest, IsLinearizableWithLostAndRepeatedRequests) {
  unwrap(anchor->create("", context));
  server.fault_rate = 0.15;
  AnchorWorkload workload([this] { return open_anchor(); }, 4, 2);
  workload.wait_for_updates(300);
  EXPECT_EQ(workload.find_violation(*anchor), "");
}

TEST_F(S3AnchorTest, WorkloadDetectsAServerThatStopsObeyingIfMatch) {
  unwrap(anchor->create("", context));
  AnchorWorkload workload(
      [this] {
        auto client = open_anchor();
        unwrap(client->prepare_store(context));
        return client;
      },
      4, 0);
  {
    const MutexLock lock(server.mutex);
    server.ignores_if_match = true;
  }
  workload.wait_for_updates(300);
  EXPECT_NE(workload.find_violation(*anchor), "");
}

}  // namespace
}  // namespace sparsefs::store
