#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "base/result.h"

namespace sparsefs {

// Stands for a pointer in a plain struct: the index, from 1, in the vector that has the saved objects of its type. 0 is
// the null pointer.
using ObjectIndex = uint32_t;

// Numbers the shared objects of one type, and keeps them alive. Not thread-safe.
template <typename T>
class ObjectTable {
 public:
  // Returns the index of `object`, and adds it if it is new.
  ObjectIndex add_object(const std::shared_ptr<T>& object) {
    if (!object) return 0;
    const auto [entry, is_new] = indexes_.try_emplace(object.get(), objects_.size() + 1);
    if (is_new) objects_.push_back(object);
    return entry->second;
  }
  std::vector<ObjectIndex> add_objects(const auto& objects) {
    std::vector<ObjectIndex> indexes;
    indexes.reserve(std::ranges::size(objects));
    for (const auto& object : objects) indexes.push_back(add_object(object));
    return indexes;
  }
  // For a pointer that does not own its object. If that was not added, the result is 0, and has_missed() becomes true.
  ObjectIndex find_index(const void* address) {
    const auto found = indexes_.find(address);
    has_missed_ |= address != nullptr && found == indexes_.end();
    return found == indexes_.end() ? 0 : found->second;
  }
  bool has_missed() const { return has_missed_; }

  std::shared_ptr<T> get_object(ObjectIndex index) const {
    CHECK(index <= objects_.size());
    return index == 0 ? nullptr : objects_[index - 1];
  }
  template <typename Container = std::vector<std::shared_ptr<T>>>
  Container get_objects(const std::vector<ObjectIndex>& indexes) const {
    Container objects;
    for (const ObjectIndex index : indexes) objects.insert(objects.end(), get_object(index));
    return objects;
  }
  // In the order of their indexes.
  const std::vector<std::shared_ptr<T>>& list_objects() const { return objects_; }

 private:
  std::vector<std::shared_ptr<T>> objects_;
  std::unordered_map<const void*, ObjectIndex> indexes_;
  bool has_missed_ = false;
};

}  // namespace sparsefs
