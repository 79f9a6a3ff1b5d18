#pragma once

#include "base/file.h"
#include "store/anchor/paxos_codec.h"

namespace sparsefs::store_server {

// The durable state of a node's acceptor, in two slots that it overwrites in turn. A write needs no free space and
// changes no metadata. Not thread-safe.
class AcceptorFile {
 public:
  // Creates the file if it is missing.
  static Result<AcceptorFile> open(const std::filesystem::path& directory);

  // Has a new ID if the file was new, or has lost a write that had finished.
  const store::AcceptorState& get_state() const { return stored_.state; }
  // False until the first write under a new ID.
  bool is_id_durable() const { return is_id_durable_; }
  // Returns once `state` is durable. After a failure, a restart finds either state.
  Status write_state(const store::AcceptorState& state);

 private:
  void load_state();

  File slots_;
  // The sequence of a write that has finished. It tells a slot that was damaged later from one whose write was cut off
  // by a power loss. It is written after the slot and never synced, so it costs no I/O before the reply.
  File marker_;
  store::StoredAcceptorState stored_;
  bool is_id_durable_ = false;
};

}  // namespace sparsefs::store_server
