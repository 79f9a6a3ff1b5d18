#pragma once

#include "etcd/watch.h"
#include "net/http_client.h"

namespace sparsefs::etcd {

// Implements KeyValueStore::watch_keys() with the member at `endpoint`. `get_sequence_offset` must not block.
Error run_watch_call(net::HttpClient& http, const std::string& endpoint, const WatchRequest& request,
                     const std::function<Sequence()>& get_sequence_offset, const CallContext& context);

}  // namespace sparsefs::etcd
