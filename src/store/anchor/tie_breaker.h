#pragma once

#include "etcd/key_value_store.h"
#include "store/anchor/paxos_state.h"

namespace sparsefs::store {

// Decides which half of an even number of members may seal their configuration. Any half meets every majority, so it
// is enough that the granted halves meet each other (journal/anchor.md). Not thread-safe.
class TieBreaker {
 public:
  explicit TieBreaker(etcd::KeyValueStore& etcd) : etcd_(etcd) {}

  // Call it while a majority of `configuration` works. An etcd that has lost its data grants nothing until then.
  Status register_configuration(const ConfigurationId& configuration, const CallContext& context);
  // Fails with kConflict if a disjoint half may have sealed `configuration`. With `is_other_half_lost`, no other member
  // can vote again, so the configuration need not be registered.
  Status grant_half(const ConfigurationId& configuration, const std::set<AcceptorId>& half, bool is_other_half_lost,
                    const CallContext& context);

 private:
  etcd::KeyValueStore& etcd_;
};

}  // namespace sparsefs::store
