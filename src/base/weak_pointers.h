#pragma once

#include <memory>
#include <vector>

namespace sparsefs {

// Removes the expired elements of `pointers`, and returns the objects of the others.
template <typename T>
std::vector<std::shared_ptr<T>> lock_live_pointers(std::vector<std::weak_ptr<T>>& pointers) {
  std::erase_if(pointers, [](const std::weak_ptr<T>& pointer) { return pointer.expired(); });
  std::vector<std::shared_ptr<T>> objects;
  for (const std::weak_ptr<T>& pointer : pointers) {
    if (auto object = pointer.lock()) objects.push_back(std::move(object));
  }
  return objects;
}

}  // namespace sparsefs
