#include "base/problem_registry.h"

#include <map>
#include <ranges>

#include "base/mutex.h"

namespace sparsefs {
namespace {

struct Registry {
  Mutex mutex;
  std::map<std::string, std::string> descriptions GUARDED_BY(mutex);
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

}  // namespace

void set_problem(const std::string& component, std::string description) {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  registry.descriptions[component] = std::move(description);
}

void clear_problem(const std::string& component) {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  registry.descriptions.erase(component);
}

std::vector<std::string> list_problems() {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  return registry.descriptions | std::views::values | std::ranges::to<std::vector>();
}

}  // namespace sparsefs
