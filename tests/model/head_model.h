// With open_file_model.h, the oracle of the model test: the rules of docs/semantics.md over plain byte arrays. It uses
// no code of the filesystem.
#pragma once

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "model/certainty.h"

namespace sparsefs::model {

using Bytes = std::string;
using StepIndex = uint64_t;
inline constexpr StepIndex kStillRunning = UINT64_MAX;

class Violation : public std::runtime_error {
 public:
  Violation(std::string_view rule, std::string_view description);
};

// Throws a Violation of `rule` unless `condition` holds.
void require_rule(bool condition, std::string_view rule, std::string_view description);
std::string describe_difference(const Bytes& actual, const Bytes& expected);

struct Revision {
  void permit_sync();
  bool may_be_revision(const Revision& other) const;

  Bytes contents;
  Certainty is_synced;
  bool may_be_trimmed = false;
  // If not empty, this is a placeholder for an unknown one of these revisions, which have equal contents.
  std::vector<std::shared_ptr<Revision>> candidates = {};
};

// Contents that one host may commit, once.
struct Cut {
  // An fsync has asked for it.
  void permit_sync();

  size_t host_index = 0;
  Bytes contents;
  size_t change_count = 0;  // Of the changes to the open file, those that it includes.
  StepIndex start_step = 0;
  StepIndex end_step = 0;  // Of the last flush that could send it. 0 if no process has waited for it.
  std::shared_ptr<Revision> base;
  std::weak_ptr<Cut> previous;  // Of the same open file.
  // A commit is recognized by its contents, which several cuts may have. It closes one and sets this in all.
  std::shared_ptr<Revision> revision;
  bool may_be_synced = false;
  bool is_known_synced = false;  // The host has set or read the mark.
  bool is_closed = false;        // It, or a later cut of the same open file, has applied.
};

// The head and the drafts of one file, across hosts.
class HeadModel {
 public:
  const std::shared_ptr<Revision>& get_head() const { return head_; }
  // An fsync has succeeded on `revision`.
  void record_sync(const std::shared_ptr<Revision>& revision);
  // Precedes a collection.
  void permit_trimming();
  void permit_commit(std::shared_ptr<Cut> cut) { cuts_.push_back(std::move(cut)); }
  void permit_draft(Bytes contents, bool is_required) { drafts_.push_back({std::move(contents), is_required}); }

  // These check what etcd has applied, in its order.
  void check_commit(size_t host_index, const Bytes& contents, bool is_synced);
  void check_head(const Bytes& contents, bool is_synced) const;
  void check_draft(const Bytes& contents);
  void check_required_drafts() const;

 private:
  struct Draft {
    Bytes contents;
    bool is_required = false;  // And not saved yet.

    bool operator==(const Draft&) const = default;
  };

  bool builds_on_head(const Cut& cut) const;

  std::shared_ptr<Revision> head_ = std::make_shared<Revision>();
  StepIndex latest_start_step_ = 0;  // Of the flushes whose commits have applied.
  std::vector<std::shared_ptr<Cut>> cuts_;
  std::vector<std::shared_ptr<Revision>> replaced_heads_;
  std::vector<Draft> drafts_;
};

}  // namespace sparsefs::model
