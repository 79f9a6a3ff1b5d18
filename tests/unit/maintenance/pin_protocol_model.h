#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

// An explicit-state model of the protocol that keeps collection and repair from deleting referenced chunks.
//
// Each upload stores one chunk, so a revision is a set of upload IDs. Each action is one etcd transaction or one
// request to a store node. A crash is a process that takes no more steps. Any number of collectors is modelled by one
// set: a chunk that some snapshot has selected may be deleted from any node at any later time, repeatedly.
//
// Invariant: every chunk of a head, of a history entry, of a pinned base and of a pinned tree is on some store node.
// So is every chunk of a finished backup, and of the backup that the store lists.
namespace sparsefs::maintenance::pin_protocol {

enum class Safeguard : uint8_t {
  kNone,
  kBasePin,                // An open file's base is a root.
  kUploadPin,              // Chunks under a pinned upload ID are kept.
  kUploadIdBound,          // Chunks under an upload ID above the snapshot's are kept.
  kAtomicSnapshot,         // All roots are read at one etcd revision.
  kAbortAfterMarkError,    // An incomplete mark is not swept.
  kSourceCheckOnPin,       // A pin is created only if its source is still a root.
  kSourceCheckOnRenewal,   // So is a pin that is renewed after fencing.
  kNoUploadPinRenewal,     // An upload ID is never pinned again.
  kFencingCheck,           // A commit requires its pins to exist.
  kPinCheckOnTreePin,      // An uncommitted tree is pinned only while the pins of its chunks exist.
  kNoTreePinRenewal,       // It is not pinned again after fencing.
  kReuseOnlyThroughPin,    // A chunk is not referenced merely because the store has it.
  kHeadCheckOnCompaction,  // Compaction replaces only the head that it has read.
  kReferenceCheck,         // An older entry shares chunks only with a revision that is still retained.
  kBackupRoot,             // A finished backup is a root.
  kPendingBackupHold,      // A pending backup keeps every chunk from before it began.
  kFencingCheckOnBackup,   // A backup is finished only while it is still pending.
  kPublishBeforeDelete,    // A backup is deleted only after the store lists its successor.
  kCopyBeforeDelete,       // Repair deletes a misplaced copy only after a candidate has stored it.
  kMembershipCheck,        // It does so only under the membership version with which it chose that candidate.
  kPrimaryCopyKept,        // The copy on the alternate never justifies deleting that on the primary node.
};

struct Scope {
  size_t host_count = 0;      // At most 2.
  size_t upload_count = 0;    // At most 7.
  size_t repairer_count = 0;  // At most 2. With none, the membership never changes.
  bool has_compactor = false;
  bool has_backups = false;
  bool has_folds = false;  // Hosts replace their upload pins by pins of uncommitted trees.
};

struct Exploration {
  size_t state_count = 0;
  std::set<std::string> executed_actions;
  std::vector<std::string> counterexample;  // A shortest one; empty if the invariant holds in every reachable state.
};

// Visits every reachable state of the protocol without the safeguard `removed`.
Exploration explore_states(Scope scope, Safeguard removed);

}  // namespace sparsefs::maintenance::pin_protocol
