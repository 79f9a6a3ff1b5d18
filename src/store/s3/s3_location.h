#pragma once

#include <atomic>

#include "base/mutex.h"
#include "etcd/key_value_store.h"
#include "store/s3/s3_bucket.h"

// Distinguishes the prefix that a cluster uses from a copy of it, which has the same marker. The settings cannot do
// that, since two endpoints may be aliases of one bucket. So a writer whose settings differ from those in etcd creates
// an object with a random key, and records that key in etcd: an alias has the object, and an earlier copy lacks it
// (journal/bugs/moved-prefix-still-accepts-commits.md).
namespace sparsefs::store {

// Thread-safe.
class S3Location {
 public:
  S3Location(S3Bucket& bucket, const S3Options& options, etcd::KeyValueStore& etcd);

  // Fails with kConflict if the cluster has moved to another copy of the prefix.
  Status check_current(const CallContext& context) EXCLUDES(mutex_);
  // The same, with no request if a check has succeeded at `sequence` or later.
  Status check_current_at(etcd::Sequence sequence, const CallContext& context) EXCLUDES(mutex_);
  // The same without a pending adoption. Returns the sequence of the last successful check.
  Result<etcd::Sequence> verify_since(etcd::Sequence sequence, const CallContext& context) EXCLUDES(mutex_);
  // Moves the cluster to this prefix, unless it is there. Fails with kConflict if the prefix is an outdated copy.
  // If the bucket refuses puts, check_current_at() repeats the attempt.
  Status adopt_prefix(const CallContext& context) EXCLUDES(mutex_);
  bool is_adoption_pending() const { return is_adoption_pending_; }
  // Moves the cluster to this prefix, even if that is outdated.
  Status force_prefix(const CallContext& context);

 private:
  struct Record {
    std::string name;
    std::string object_key;
    // The earlier names of the same bucket and prefix, which have passed check_all_revisions().
    std::vector<std::string> aliases;
    etcd::Sequence mod_revision = 0;  // 0 if no writer has recorded a location yet.

    std::string encode() const;
  };

  Result<Record> read_verified_record(const CallContext& context) EXCLUDES(mutex_);
  Status finish_adoption(const CallContext& context) EXCLUDES(adoption_mutex_, mutex_);
  // Returns the key of the new object.
  Result<std::string> create_object(const CallContext& context);
  // Returns the record that etcd has afterwards.
  Result<Record> replace_record(etcd::Sequence mod_revision, const Record& record, const CallContext& context);
  // Stores `previous` again if etcd still has `record`.
  Status revert_record(const Record& previous, const Record& record, const CallContext& context);
  // Cheap, and enough to find a copy that has ended before the last commit.
  Status check_newest_revisions(const CallContext& context);
  // Lists the prefix and reads every tree, to find a copy that was interrupted.
  Status check_all_revisions(const CallContext& context);
  // Does nothing if that prefix is at another endpoint, for which this process has no credentials.
  void notify_previous_prefix(const std::string& previous_name, const Record& record, const CallContext& context);
  // A reply without `expected` at `offset` may be a gateway's page, and is retried.
  Result<bool> has_object(const std::string& key, uint64_t offset, std::string_view expected,
                          const CallContext& context);

  S3Bucket& bucket_;
  etcd::KeyValueStore& etcd_;
  const S3Options options_;
  const std::string name_;                             // The bucket, prefix and endpoint.
  std::atomic<etcd::Sequence> notified_sequence_ = 0;  // Of the last MoveNotice that was sent to this prefix.
  std::atomic<bool> is_adoption_pending_ = false;
  Mutex adoption_mutex_;  // Held across requests, so that concurrent puts read the roots once.
  Mutex mutex_;
  etcd::Sequence verified_sequence_ GUARDED_BY(mutex_) = 0;
  std::string verified_object_key_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
