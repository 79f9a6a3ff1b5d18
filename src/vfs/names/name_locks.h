#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/timed_mutex.h"
#include "metadata/inode.h"

namespace sparsefs::vfs {

// The mutex of a name is held across a metadata request on it and the update of InodeTable, so that both see one
// order. Lookups are frequent and change nothing, so they compare versions instead. Thread-safe.
class NameLocks {
  struct Stripe {
    TimedMutex mutex;
    std::atomic<uint64_t> version = 0;  // Odd during a change.
  };

 public:
  // Holds the mutexes of the names that a local create, unlink or rename changes.
  class Change {
   public:
    Change() = default;
    Change(Change&&) = default;
    ~Change();

   private:
    friend class NameLocks;
    std::vector<std::pair<Stripe*, TimedMutex::Ownership>> stripes_;
  };

  // Keeps the name from being changed on this host.
  Result<TimedMutex::Ownership> lock_name(const metadata::EntryName& name, const CallContext& context) {
    return get_stripe(name).mutex.lock(context);
  }
  Result<Change> begin_change(std::initializer_list<metadata::EntryName> names, const CallContext& context);

  uint64_t get_version(const metadata::EntryName& name) { return get_stripe(name).version; }
  // Whether no change of `name` was running at any time since get_version() returned `version`.
  bool is_unchanged(const metadata::EntryName& name, uint64_t version) {
    return version % 2 == 0 && get_version(name) == version;
  }

 private:
  Stripe& get_stripe(const metadata::EntryName& name) {
    return stripes_[(std::hash<std::string>{}(name.name) + name.parent) % stripes_.size()];
  }

  std::array<Stripe, 1024> stripes_;
};

}  // namespace sparsefs::vfs
