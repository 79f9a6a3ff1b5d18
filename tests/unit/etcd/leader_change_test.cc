// EtcdClient against simulated members that hold requests as etcd 3.4.16 does around an election.

#include "etcd/etcd_client.h"
#include "etcd/member_transport.h"
#include "net/http_fixture.h"

namespace sparsefs::etcd {
namespace {

// One server stands for every member.
class LeaderChangeTest : public net::HttpFixture {
 protected:
  LeaderChangeTest() {
    start_server([this](std::unique_ptr<net::PendingRequest> pending) {
      pending->accept(std::bind_front(&LeaderChangeTest::handle_request, this));
    });
  }
  ~LeaderChangeTest() override { server_.reset(); }

  void handle_request(const net::HttpRequest& request, net::HttpResponder respond) {
    if (request.target == "/v3/kv/txn") {
      const bool is_proposal = as_string_view(request.body.front().span()).contains("request_txn");
      if (holds_reads_ && !is_proposal) {
        const MutexLock lock(mutex_);
        return held_responders_.push_back(std::move(respond));
      }
    }
    const Json reply = {{"header", {{"raft_term", std::to_string(term_)}}}, {"leader", "1"}, {"succeeded", true}};
    respond({200, {}, {Buffer::copy_from(as_byte_span(reply.dump()))}});
  }

  std::atomic<int> term_ = 2;
  std::atomic<bool> holds_reads_ = false;
  Mutex mutex_;
  std::vector<net::HttpResponder> held_responders_ GUARDED_BY(mutex_);
};

TEST_F(LeaderChangeTest, HeldRequestEndsWhenAProbeFindsANewTerm) {
  MemberTransport transport(*client_, {address_, address_});
  MemberSelector& selector = transport.get_selector();
  selector.report_reply(selector.start_attempt(), term_++);
  holds_reads_ = true;
  const auto result = transport.send_transaction(selector.start_attempt(), Json::object(), net::make_test_context());
  ASSERT_TRUE(has_error_code(result, ErrorCode::kUnavailable));
  EXPECT_TRUE(result.error().message.contains("leader changed")) << result.error().message;
}

TEST_F(LeaderChangeTest, ReadSucceedsWhileEveryMemberHoldsReads) {
  EtcdClient client(*client_, {{address_, address_}});
  const Transaction read{.on_success = {Get{"key"}}};
  net::get_value(client.execute(read, net::make_test_context()));
  ++term_;
  holds_reads_ = true;
  EXPECT_TRUE(net::get_value(client.execute(read, net::make_test_context())).was_resent);
}

}  // namespace
}  // namespace sparsefs::etcd
