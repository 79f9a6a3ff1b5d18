#pragma once

#include <map>
#include <optional>
#include <vector>

#include "vfs/inode/kernel_inode.h"

namespace sparsefs::vfs {

struct SavedBinding;
struct ObjectTables;

// What a file was opened for by one name. Any use but kNone makes the name resolve to the open file even after another
// host has removed or replaced it.
enum class NameUse { kNone, kReading, kWriting };

// The kernel inode that each name led to when this host last resolved or changed it. No I/O and no mutex.
class NameTable {
 public:
  struct Binding {
    KernelInodePointer node;
    SteadyClock::time_point fetch_time;
    NameUse use = NameUse::kNone;
    SteadyClock::time_point extension_time;  // See InodeState::extension_time.
  };

  // Returns null if `name` is not bound.
  Binding* find_binding(const EntryName& name);
  // Keeps the use of a binding to the same node.
  void bind_name(const EntryName& name, Binding binding);
  std::optional<Binding> unbind_name(const EntryName& name);
  void unbind_node(const KernelInode& node);

  // The names of `node` whose use is at least `min_use`, in the order in which they were bound.
  std::vector<EntryName> list_names(const KernelInode& node, NameUse min_use = NameUse::kNone) const;

  // For a handover.
  std::vector<SavedBinding> export_state(ObjectTables& tables) const;
  void import_state(const std::vector<SavedBinding>& saved, const ObjectTables& tables);

 private:
  std::map<EntryName, Binding> bindings_;
  std::multimap<KernelInodeId, EntryName> names_by_node_;
};

}  // namespace sparsefs::vfs
