#pragma once

#include <cstdint>

// The methods and field numbers of etcd's api/etcdserverpb/rpc.proto and api/mvccpb/kv.proto, one namespace for each
// message.
namespace sparsefs::etcd::rpc {

inline constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";
inline constexpr const char* kRangeMethod = "/etcdserverpb.KV/Range";
inline constexpr const char* kStatusMethod = "/etcdserverpb.Maintenance/Status";
inline constexpr const char* kWatchMethod = "/etcdserverpb.Watch/Watch";

// Field 1 of every response.
inline constexpr uint64_t kResponseHeader = 1;

namespace response_header {
inline constexpr uint64_t kClusterId = 1, kMemberId = 2, kRevision = 3, kRaftTerm = 4;
}
namespace status_response {
inline constexpr uint64_t kVersion = 2, kLeader = 4, kRaftAppliedIndex = 7, kIsLearner = 10;
}
namespace txn_request {
inline constexpr uint64_t kCompare = 1, kSuccess = 2, kFailure = 3;
}
namespace txn_response {
inline constexpr uint64_t kSucceeded = 2, kResponses = 3;
}
// RequestOp and ResponseOp.
namespace operation {
inline constexpr uint64_t kRange = 1, kPut = 2, kDeleteRange = 3, kTxn = 4;
}
namespace compare {
inline constexpr uint64_t kResult = 1, kTarget = 2, kKey = 3, kCreateRevision = 5, kModRevision = 6, kValue = 7,
                          kRangeEnd = 64;
// The values of kResult and of kTarget.
inline constexpr uint64_t kEqual = 0, kGreater = 1, kLess = 2, kNotEqual = 3;
inline constexpr uint64_t kCreateTarget = 1, kModTarget = 2, kValueTarget = 3;
}  // namespace compare
// The first two are also those of DeleteRangeRequest.
namespace range_request {
inline constexpr uint64_t kKey = 1, kRangeEnd = 2, kLimit = 3, kRevision = 4, kSortOrder = 5, kSortTarget = 6,
                          kCountOnly = 9, kMinModRevision = 10;
// A value of kSortOrder and one of kSortTarget.
inline constexpr uint64_t kAscend = 1, kCreateTarget = 2;
}  // namespace range_request
namespace range_response {
inline constexpr uint64_t kKeyValues = 2, kCount = 4;
}
namespace put_request {
inline constexpr uint64_t kKey = 1, kValue = 2;
}
namespace watch_request {
inline constexpr uint64_t kCreate = 1, kProgress = 3;
}
namespace watch_create_request {
inline constexpr uint64_t kKey = 1, kRangeEnd = 2, kStartRevision = 3;
}
namespace watch_response {
inline constexpr uint64_t kCanceled = 4, kCompactRevision = 5, kCancelReason = 6, kEvents = 11;
}
namespace event {
inline constexpr uint64_t kType = 1, kKeyValue = 2;
// A value of kType.
inline constexpr uint64_t kDelete = 1;
}  // namespace event
namespace key_value {
inline constexpr uint64_t kKey = 1, kCreateRevision = 2, kModRevision = 3, kVersion = 4, kValue = 5;
}

}  // namespace sparsefs::etcd::rpc
