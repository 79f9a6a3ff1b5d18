#pragma once

#include <array>

#include "base/mutex.h"
#include "vfs/kernel_inode.h"

namespace sparsefs::vfs {

// The mutex of a name is held across a metadata request on it and the update of InodeTable, so that both see one
// order. Two are taken in address order.
class NameLocks {
 public:
  Mutex& get_mutex(const EntryName& name) {
    return mutexes_[(std::hash<std::string>{}(name.name) + name.parent) % mutexes_.size()];
  }

 private:
  std::array<Mutex, 1024> mutexes_;
};

}  // namespace sparsefs::vfs
