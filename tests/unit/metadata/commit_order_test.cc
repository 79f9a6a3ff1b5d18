#include <deque>
#include <random>

#include "metadata/keys.h"
#include "metadata/session/commit_waiter.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

bool puts_key(const etcd::Transaction& transaction, std::string_view table) {
  return std::ranges::any_of(transaction.on_success, [&](const etcd::Operation& operation) {
    return std::holds_alternative<etcd::Put>(operation) && std::get<etcd::Put>(operation).key.starts_with(table);
  });
}

// A session with its own path to the store. The hook sees the commit attempts and waiter writes, on the thread of the
// commit. If it returns false, the request stays in the network, and the host is cut off until reconnect().
class Host final : public etcd::KeyValueStore {
 public:
  explicit Host(etcd::KeyValueStore& store)
      : store_(store), session(unwrap(start_session(*this, {"host", "", std::chrono::hours(1)}, make_context()))) {}
  ~Host() override { session.reset(); }

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override {
    const bool is_attempt = puts_key(transaction, keys::kHistories);
    if (!is_cut_off_ && (is_attempt || puts_key(transaction, keys::kCommitWaiters))) {
      ++request_count;
      if (hook && !hook(is_attempt)) {
        delayed_request = transaction;
        is_cut_off_ = true;
      }
    }
    if (is_cut_off_) return make_error(ErrorCode::kUnavailable, "injected");
    return store_.execute(transaction, context);
  }
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override {
    return store_.check_sequence(sequence, context);
  }
  uint64_t get_format_version() override { return store_.get_format_version(); }

  void reconnect() {
    hook = nullptr;
    is_cut_off_ = false;
  }
  // Returns whether it applied.
  bool deliver_delayed_request() { return unwrap(store_.execute(delayed_request.value(), make_context())).succeeded; }

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  etcd::KeyValueStore& store_;
  std::atomic<bool> is_cut_off_ = false;

 public:
  std::function<bool(bool is_attempt)> hook;
  std::optional<etcd::Transaction> delayed_request;
  std::atomic<int> request_count = 0;
  std::unique_ptr<Session> session;
};

class CommitOrderTest : public testing::Test {
 protected:
  CommitRequest open_file(Host& host) {
    return {.commit_id = generate_random_id(),
            .base_pin = unwrap(host.session->pin_head(id, {}, context)).pin,
            .revision = make_revision(++revision_count)};
  }

  // A short timeout makes a commit evict a waiter soon. On a slow machine it may need several calls.
  etcd::Sequence commit(Host& host, const CommitRequest& request) {
    Result<CommitResult> result;
    wait_until([&] { return (result = host.session->commit(request, make_context(Duration(100)))).has_value(); });
    return result->sequence;
  }

  etcd::Sequence commit_from_new_host() {
    Host host(store);
    return commit(host, open_file(host));
  }

  void delay_commit(Host& host, const CommitRequest& request, int attempt_number) {
    host.hook = [&](bool is_attempt) { return !is_attempt || --attempt_number > 0; };
    EXPECT_ERROR(host.session->commit(request, context), kUnavailable);
    host.hook = nullptr;
  }

  Head get_head() { return unwrap(names->get_inode(id, context)).head; }

  const CallContext context = make_context();
  MemoryKeyValueStore store;
  std::unique_ptr<Namespace> names = unwrap(Namespace::open(store, context));
  const InodeId id = unwrap(names->create({kRootInodeId, "file"}, {.mode = S_IFREG}, context)).id;
  std::atomic<uint64_t> revision_count = 0;
  Host host{store};
};

TEST_F(CommitOrderTest, UncontendedCommitTakesOneRequestAndAContendedOneThree) {
  CommitRequest request = open_file(host);
  unwrap(host.session->commit(request, context));
  request.commit_id = "second";
  unwrap(names->set_attributes(id, {.permissions = 0600}, context));
  unwrap(host.session->commit(request, context));
  EXPECT_EQ(host.request_count.exchange(0), 2);

  commit_from_new_host();
  request.commit_id = "third";
  const etcd::Sequence sequence = unwrap(host.session->commit(request, context)).sequence;
  EXPECT_EQ(sequence, get_head().sequence);
  EXPECT_EQ(host.request_count, 3);
}

TEST_F(CommitOrderTest, WaiterFindsEveryOlderOneWhateverItsKey) {
  PinRegistry registry;
  const auto put_key = [&](const std::string& key) {
    return unwrap(store.execute({{}, {etcd::Put{key}}}, context)).revision;
  };
  const std::string prefix = keys::format_prefix(keys::kCommitWaiters, id);
  const CommitWaiter previous(registry, id, put_key("other"));
  for (const std::string& older_key : {previous.get_key(), prefix + "ffff", format_removal_waiter_prefix(id) + "0"}) {
    for (const bool knows_start : {false, true}) {
      const etcd::Sequence start_revision = put_key(older_key);
      const CommitWaiter waiter(registry, id, knows_start ? start_revision : 0);
      put_key(waiter.get_key());
      const etcd::Transaction check{{waiter.require_no_older_waiter(start_revision)}};
      EXPECT_FALSE(unwrap(store.execute(check, context)).succeeded) << older_key;
      unwrap(store.execute({{}, {etcd::Delete{older_key}}}, context));
      EXPECT_TRUE(unwrap(store.execute(check, context)).succeeded) << older_key;
      unwrap(store.execute({{}, {etcd::Delete{waiter.get_key()}}}, context));
    }
  }
}

TEST_F(CommitOrderTest, DelayedRequestAppliesIfNothingElseHas) {
  const CommitRequest request = open_file(host);
  delay_commit(host, request, 1);
  EXPECT_TRUE(host.deliver_delayed_request());
  EXPECT_EQ(get_head().revision, request.revision);
}

TEST_F(CommitOrderTest, DelayedRequestOfAnIsolatedHostNeverReplacesALaterCommit) {
  for (const int attempt_number : {1, 2}) {
    Host isolated(store);
    const CommitRequest request = open_file(isolated);
    if (attempt_number == 2) commit_from_new_host();
    delay_commit(isolated, request, attempt_number);
    const etcd::Sequence sequence = commit_from_new_host();
    EXPECT_FALSE(isolated.deliver_delayed_request());
    EXPECT_EQ(get_head().sequence, sequence);
  }
}

TEST_F(CommitOrderTest, CancelledRequestNeverAppliesAndCanBeSentAgain) {
  const CommitRequest request = open_file(host);
  delay_commit(host, request, 1);
  host.reconnect();
  EXPECT_FALSE(unwrap(host.session->cancel_commit(request, context)));
  EXPECT_FALSE(host.deliver_delayed_request());
  commit(host, request);
  EXPECT_EQ(unwrap(names->list_history(id, context)).size(), 1);
}

TEST_F(CommitOrderTest, CommitSurvivesACancellationWhoseReplyWasLost) {
  const CommitRequest request = open_file(host);
  delay_commit(host, request, 1);
  host.reconnect();
  store.set_fault_hook([](const etcd::Transaction& transaction) {
    return puts_key(transaction, keys::kPins) ? MemoryKeyValueStore::Fault::kReplyLost
                                              : MemoryKeyValueStore::Fault::kNone;
  });
  EXPECT_ERROR(host.session->cancel_commit(request, context), kUnavailable);
  store.set_fault_hook(nullptr);
  unwrap(host.session->commit(request, context));
  EXPECT_EQ(get_head().revision, request.revision);
}

TEST_F(CommitOrderTest, DelayedRequestFailsOnceOneOfItsSourcePinsIsReleased) {
  for (const size_t pin_count : {size_t{1}, kMaxComparedPinCount + 1}) {
    CommitRequest request = open_file(host);
    while (request.source_pins.size() < pin_count) request.source_pins.push_back(open_file(host).base_pin);
    delay_commit(host, request, 1);
    host.reconnect();
    const std::weak_ptr<BasePin> released_pin = request.source_pins.back();
    const std::string key = keys::format_base_pin(released_pin.lock()->get_state().handle->get_pin_id());
    request.source_pins.pop_back();
    wait_until([&] { return !unwrap(store.get(key, context)); });
    EXPECT_FALSE(host.deliver_delayed_request());
  }
}

TEST_F(CommitOrderTest, StoppedCallSendsNoFurtherAttempt) {
  const CommitRequest request = open_file(host);
  const etcd::Sequence sequence = commit_from_new_host();
  std::stop_source stop_source;
  host.hook = [&](bool is_attempt) { return is_attempt || stop_source.request_stop(); };
  EXPECT_ERROR(host.session->commit(request, {context.deadline, Priority::kCommit, stop_source.get_token()}),
               kCancelled);
  EXPECT_EQ(get_head().sequence, sequence);
}

// Another host commits during each round trip of the slow one, unless it has to wait.
TEST_F(CommitOrderTest, SlowHostIsNotStarvedByAFastOne) {
  Host fast_host(store);
  std::vector<std::jthread> fast_commits;
  const CommitRequest request = open_file(host);
  host.hook = [&](bool) {
    const int request_count = fast_host.request_count;
    const etcd::Sequence sequence = get_head().sequence;
    fast_commits.emplace_back([&] { unwrap(fast_host.session->commit(open_file(fast_host), context)); });
    wait_until([&] { return get_head().sequence != sequence || fast_host.request_count > request_count + 2; });
    return host.request_count < 20;
  };
  EXPECT_TRUE(host.session->commit(request, context));
}

// Nests commits in one another's round trips, cuts hosts off at random requests, and delivers those at random times.
TEST_F(CommitOrderTest, RandomSchedulesKeepTheOrderOfCallsThatDoNotOverlap) {
  struct Call {
    std::unique_ptr<Host> host;
    CommitRequest request;
    int start_time = 0;
    int end_time = INT_MAX;
    bool has_succeeded = false;
  };
  std::mt19937 generator(1);
  std::deque<Call> calls;
  int time = 0;
  int late_commit_count = 0;
  const std::function<void(int)> run_step = [&](int depth) {
    if (!calls.empty() && generator() % 2 == 0) {
      Host& sender = *calls[calls.size() - 1 - generator() % std::min<size_t>(calls.size(), 4)].host;
      const etcd::Sequence sequence = get_head().sequence;
      if (sender.delayed_request && sender.deliver_delayed_request())
        late_commit_count += get_head().sequence > sequence;
      return;
    }
    Call& call = calls.emplace_back(std::make_unique<Host>(store));
    call.request = open_file(*call.host);
    call.host->hook = [&, depth](bool) {
      if (depth < 2 && generator() % 3 == 0) run_step(depth + 1);
      return generator() % 4 != 0;
    };
    call.start_time = ++time;
    call.has_succeeded = call.host->session->commit(call.request, make_context(Duration(100))).has_value();
    call.end_time = ++time;
  };
  wait_until([&] {
    run_step(0);
    return calls.size() >= 200 && late_commit_count >= 5;
  });

  std::map<uint64_t, etcd::Sequence> sequences;
  for (const HistoryEntry& entry : unwrap(names->list_history(id, context))) {
    EXPECT_TRUE(sequences.emplace(entry.head.revision.size, entry.head.sequence).second);
  }
  for (const Call& earlier : calls) {
    const etcd::Sequence sequence = sequences[earlier.request.revision.size];
    EXPECT_TRUE(sequence != 0 || !earlier.has_succeeded);
    for (const Call& later : calls) {
      const etcd::Sequence later_sequence = sequences[later.request.revision.size];
      ASSERT_TRUE(later.start_time < earlier.end_time || later_sequence == 0 || later_sequence > sequence);
    }
  }
}

}  // namespace
}  // namespace sparsefs::metadata
