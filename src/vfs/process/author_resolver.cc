#include "vfs/process/author_resolver.h"

namespace sparsefs::vfs {

AuthorResolver::Lookup AuthorResolver::start_lookup(const Caller& caller) {
  Lookup lookup{caller.uid, make_deadline(timeout_)};
  if (pool_.is_saturated()) return lookup;
  std::packaged_task<metadata::Author()> task(
      [this, thread_id = caller.thread_id] { return describe_process_(thread_id); });
  lookup.result = task.get_future();
  pool_.submit(std::move(task));
  return lookup;
}

std::shared_ptr<const metadata::Author> AuthorResolver::finish_lookup(Lookup lookup) {
  const bool is_ready = lookup.result.valid() && lookup.result.wait_until(lookup.deadline) == std::future_status::ready;
  metadata::Author author = is_ready ? lookup.result.get() : metadata::Author();
  author.uid = lookup.uid;
  return std::make_shared<const metadata::Author>(std::move(author));
}

}  // namespace sparsefs::vfs
