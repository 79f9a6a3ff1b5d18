// EtcdClient against simulated members that hold requests as etcd 3.4.16 does around an election.

#include "etcd/etcd_client.h"
#include "etcd/grpc_call.h"
#include "etcd/member_transport.h"
#include "etcd/rpc_fields.h"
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
    if (request.target == rpc::kTransactionMethod) {
      const auto transaction =
          ProtobufMessage::parse(as_string_view(request.body.front().span()).substr(kGrpcPrefixSize));
      const auto operation = ProtobufMessage::parse(transaction.value().get_bytes(rpc::txn_request::kSuccess));
      const bool is_proposal = operation.value().has_field(rpc::operation::kTxn);
      if (holds_reads_ && !is_proposal) {
        const MutexLock lock(mutex_);
        return held_responders_.push_back(std::move(respond));
      }
    }
    ProtobufWriter header;
    header.add_integer(rpc::response_header::kRevision, 1).add_integer(rpc::response_header::kRaftTerm, term_);
    ProtobufWriter reply;
    reply.add_bytes(rpc::kResponseHeader, header.take_message());
    reply.add_integer(rpc::status_response::kLeader, 1).add_integer(rpc::txn_response::kSucceeded, 1);
    respond({200, {{"grpc-status", "0"}}, make_grpc_body(reply.take_message())});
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
  const auto result =
      transport.send_transaction(selector.start_attempt(), "", std::chrono::minutes(1), net::make_test_context());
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
