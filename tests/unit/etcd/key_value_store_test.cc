// The contract of KeyValueStore, checked on a real etcd and on its fake.

#include <random>

#include "etcd/etcd_admin.h"
#include "etcd/etcd_client.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::etcd {
namespace {

struct MemoryBackend {
  void compact_revisions(Sequence revision) { store.compact_revisions(revision); }

  MemoryKeyValueStore store;
};

struct EtcdBackend {
  EtcdBackend() { server.start(); }
  void compact_revisions(Sequence revision) {
    unwrap(EtcdAdmin(*server.http, server.options.client_address).compact_revisions(revision, make_context()));
  }

  TestEtcd server;
  // These transactions are not idempotent, so a slow one must not be resent.
  EtcdClient store{*server.http,
                   {.endpoints = {server.options.client_address}, .min_attempt_timeout = std::chrono::hours(1)}};
};

template <typename Backend>
class KeyValueStoreTest : public testing::Test {
 protected:
  Result<TransactionResult> execute_operations(const std::vector<Operation>& operations) {
    return backend.store.execute({.on_success = operations}, make_context());
  }

  Backend backend;
};

using Backends = testing::Types<MemoryBackend, EtcdBackend>;
TYPED_TEST_SUITE(KeyValueStoreTest, Backends);

TYPED_TEST(KeyValueStoreTest, KeepsRevisionsUntilTheyAreCompacted) {
  const Sequence first = unwrap(this->execute_operations({Put{"key", "1"}})).revision;
  EXPECT_EQ(unwrap(this->execute_operations({Put{"key", "2"}, Put{"other"}})).revision, first + 1);
  EXPECT_EQ(unwrap(this->execute_operations({Delete{"absent"}})).revision, first + 1);
  EXPECT_EQ(unwrap(this->execute_operations({Get{.key = "key", .revision = first}})).results[0].at(0).value, "1");
  this->backend.compact_revisions(first + 1);
  EXPECT_ERROR(this->execute_operations({Put{"key", "3"}, Get{.key = "key", .revision = first}}), kConflict);
  EXPECT_ERROR(this->execute_operations({Get{.key = "key", .revision = first + 2}}), kConflict);
  const KeyValue key = unwrap(this->backend.store.get("key", make_context())).value();
  EXPECT_EQ(std::tie(key.value, key.create_revision, key.mod_revision), std::tuple("2", first, first + 1));
  unwrap(this->backend.store.check_sequence(first, make_context()));
  EXPECT_ERROR(this->backend.store.check_sequence(first + 2, make_context()), kConflict);
}

TYPED_TEST(KeyValueStoreTest, UpdateOfAKeyIsRepeatedAfterAConcurrentChange) {
  using Value = Result<std::optional<std::string>>;
  KeyValueStore& store = this->backend.store;
  const auto append_suffix = [&](const std::optional<KeyValue>& key) -> Value {
    if (!key) unwrap(this->execute_operations({Put{"key", "concurrent"}}));
    const std::string value = key.value_or(KeyValue()).value;
    return value.ends_with('!') ? std::nullopt : std::optional(value + '!');
  };
  const Sequence revision = unwrap(store.update_key("key", append_suffix, make_context()));
  EXPECT_EQ(unwrap(store.update_key("key", append_suffix, make_context())), revision);
  const auto refuse_update = [](const auto&) -> Value { return make_error(ErrorCode::kExists, "refused"); };
  EXPECT_ERROR(store.update_key("key", refuse_update, make_context()), kExists);
  const KeyValue key = unwrap(store.get("key", make_context())).value();
  EXPECT_EQ(std::tie(key.value, key.mod_revision), std::tuple("concurrent!", revision));
}

TYPED_TEST(KeyValueStoreTest, RefusesWhatIsPastTheLimits) {
  unwrap(this->execute_operations(std::vector<Operation>(kMaxOperationCount, Get{"key"})));
  EXPECT_ERROR(
      this->execute_operations(std::vector<Operation>(kMaxOperationCount + kLogOperationCount + 2, Get{"key"})),
      kInvalidArgument);
  EXPECT_ERROR(this->execute_operations({Put{"key"}, Put{"key"}}), kInvalidArgument);
  EXPECT_ERROR(this->execute_operations({Put{"", "value"}}), kInvalidArgument);
  EXPECT_ERROR(this->execute_operations({Put{"key", std::string(1600 * kKiB, 'v')}}), kTooLarge);
  for (int index = 0; index < 5; ++index) {
    unwrap(this->execute_operations({Put{std::format("large/{}", index), std::string(kMiB, 'v')}}));
  }
  EXPECT_ERROR(this->execute_operations({make_prefix_get("large/")}), kTooLarge);
}

class TransactionGenerator {
 public:
  explicit TransactionGenerator(uint64_t seed) : generator_(seed) {}

  Transaction generate_transaction(Sequence revision) {
    revision_ = revision;
    Transaction transaction;
    for (uint64_t count = draw_number(3); count > 0; --count) {
      const auto [key, range_end] = draw_range();
      transaction.conditions.push_back({key, static_cast<Compare::Target>(draw_number(3)),
                                        static_cast<Compare::Operator>(draw_number(4)), draw_revision(), draw_key(),
                                        range_end});
    }
    for (auto* branch : {&transaction.on_success, &transaction.on_failure}) {
      for (uint64_t count = draw_number(4); count > 0; --count) branch->push_back(draw_operation());
    }
    return transaction;
  }

 private:
  uint64_t draw_number(uint64_t bound) { return generator_() % bound; }
  std::string draw_key() { return std::string("k\xff") + static_cast<char>(draw_number(10)); }
  // From 20 before the current revision to 1 after it, or 0.
  Sequence draw_revision() {
    return draw_number(2) == 0 ? 0 : revision_ + 1 - draw_number(std::min<Sequence>(revision_, 22));
  }
  std::pair<std::string, std::string> draw_range() {
    std::string key = draw_key();
    return {std::move(key), draw_number(2) == 0 ? "" : draw_key()};
  }

  Operation draw_operation() {
    const auto [key, range_end] = draw_range();
    const uint64_t kind = draw_number(8);
    if (kind == 0) return Delete{key, range_end};
    if (kind < 4) return Put{key, draw_key()};
    return Get{key, range_end, draw_number(3), draw_revision(), draw_number(5) == 0, draw_number(3) == 0};
  }

  std::mt19937_64 generator_;
  Sequence revision_ = 0;
};

std::string format_outcome(const Result<TransactionResult>& result) {
  if (!result) return std::format("error {}", std::to_underlying(result.error().code));
  std::string text = std::format("succeeded {} at {}", result->succeeded, result->revision);
  for (size_t index = 0; index < result->results.size(); ++index) {
    text += std::format("; count {}", result->counts.at(index));
    for (const KeyValue& key : result->results[index]) {
      text += std::format(", {}={} ({}, {})", key.key, key.value, key.create_revision, key.mod_revision);
    }
  }
  return text;
}

TEST(MemoryKeyValueStoreTest, AnswersRandomTransactionsAsEtcdDoes) {
  EtcdBackend real;
  MemoryBackend fake;
  // The supervisor announces its version in a key, which takes a revision.
  const std::string prefix = format_member_version_prefix(kSupportedFormatVersion);
  unwrap(fake.store.execute({.on_success = {Put{prefix + real.server.options.name}}}, make_context()));
  TransactionGenerator generator(1);
  for (int step = 1; step <= 2000; ++step) {
    const Transaction transaction = generator.generate_transaction(fake.store.get_revision());
    ASSERT_EQ(format_outcome(fake.store.execute(transaction, make_context())),
              format_outcome(real.store.execute(transaction, make_context())))
        << "step " << step;
    if (step % 200 != 0) continue;
    real.compact_revisions(fake.store.get_revision() - 5);
    fake.compact_revisions(fake.store.get_revision() - 5);
  }
  EXPECT_GT(fake.store.get_revision(), 500);
}

TEST(MemoryKeyValueStoreTest, InjectsEachOutcomeOfALostMessage) {
  using enum MemoryKeyValueStore::Fault;
  MemoryKeyValueStore store;
  const auto create_key = [&](MemoryKeyValueStore::Fault fault, const std::string& key) {
    store.set_fault_hook([fault](const Transaction&) { return fault; });
    return store.execute({{require_absent(key)}, {Put{key}}}, make_context());
  };
  EXPECT_ERROR(create_key(kRequestLost, "lost"), kUnavailable);
  EXPECT_ERROR(create_key(kRequestDelayed, "delayed"), kUnavailable);
  EXPECT_EQ(store.get_revision(), 1);
  EXPECT_ERROR(create_key(kReplyLost, "applied"), kUnavailable);
  const TransactionResult resent = unwrap(create_key(kResent, "resent"));
  EXPECT_TRUE(resent.was_resent && !resent.succeeded);
  EXPECT_EQ(store.deliver_delayed_requests(), 1);
  for (const std::string key : {"delayed", "applied", "resent", "lost"}) {
    EXPECT_EQ(unwrap(create_key(kNone, key)).succeeded, key == "lost");
  }
}

}  // namespace
}  // namespace sparsefs::etcd
