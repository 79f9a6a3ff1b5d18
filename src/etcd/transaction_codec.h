#pragma once

#include "etcd/protobuf.h"
#include "etcd/restore_generation.h"
#include "etcd/transaction.h"

namespace sparsefs::etcd {

bool is_read_only(const Transaction& transaction);

// The generation key as a client last read it.
struct KnownGeneration {
  RestoreGeneration generation;
  std::string value;  // Empty if the key is absent.
};

// Translates between transactions and etcd's TxnRequest and TxnResponse, within one restore generation.
class TransactionCodec {
 public:
  struct Reply {
    uint64_t term = 0;
    TransactionResult result;
    // If set, the transaction was not run, because the generation key now has this value.
    std::optional<std::string> changed_generation;
    // For an update without `changed_generation`, this means that it was not run because kFullDatabaseKey exists.
    bool has_failed_outer_condition = false;
  };

  explicit TransactionCodec(KnownGeneration known) : known_(std::move(known)) {}

  // With `proposes_reads`, a read goes through the Raft log like an update.
  std::string encode_request(const Transaction& transaction, bool proposes_reads) const;
  // Fails with kCorrupt. The values keep their checksums.
  Result<Reply> decode_reply(const ProtobufMessage& message) const;

 private:
  uint64_t encode_sequence(Sequence sequence) const;
  Sequence decode_sequence(uint64_t revision) const { return revision + known_.generation.sequence_offset; }
  std::string encode_compare(const Compare& compare) const;
  std::string encode_operation(const Operation& operation) const;
  Result<TransactionResult> decode_branch(const ProtobufMessage& branch) const;

  const KnownGeneration known_;
};

}  // namespace sparsefs::etcd
