#pragma once

#include <list>
#include <map>
#include <optional>

namespace sparsefs {

// A map of at most `capacity` entries, which evicts the one that was least recently found or assigned. Not thread-safe.
template <typename Key, typename Value>
class LruMap {
 public:
  explicit LruMap(size_t capacity) : capacity_(capacity) {}

  std::optional<Value> find(const Key& key) {
    const auto found = entries_.find(key);
    if (found == entries_.end()) return std::nullopt;
    keys_.splice(keys_.begin(), keys_, found->second.position);
    return found->second.value;
  }

  void assign(const Key& key, Value value) {
    erase(key);
    keys_.push_front(key);
    entries_.emplace(key, Entry{std::move(value), keys_.begin()});
    if (entries_.size() > capacity_) erase(keys_.back());
  }

  void erase(const Key& key) {
    if (const auto entry = entries_.extract(key)) keys_.erase(entry.mapped().position);
  }

 private:
  struct Entry {
    Value value;
    std::list<Key>::iterator position;
  };

  const size_t capacity_;
  std::list<Key> keys_;  // Most recently used first.
  std::map<Key, Entry> entries_;
};

}  // namespace sparsefs
