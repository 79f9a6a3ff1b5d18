#include "vfs/edit/reference_files.h"

#include <sys/stat.h>

#include "metadata/edit/edit_names.h"

namespace sparsefs::vfs {
namespace {

// Each costs a tree lookup for every new chunk.
constexpr size_t kMaxReferenceCount = 256;

Result<std::vector<Inode>> list_reference_files(metadata::Namespace& directory_tree, const EntryName& original,
                                                const CallContext& context) {
  const Result<Inode> namesake = directory_tree.lookup(original, context);
  if (namesake && S_ISREG(namesake->mode)) return std::vector{*namesake};
  std::vector<Inode> files;
  for (metadata::DirectoryEntry& entry : TRY(directory_tree.list_directory(original.parent, "", context))) {
    if (entry.inode.head.revision.root) files.push_back(std::move(entry.inode));
  }
  std::ranges::stable_sort(files, std::greater(), [](const Inode& file) { return file.head.revision.size; });
  files.resize(std::min(files.size(), kMaxReferenceCount));
  return files;
}

}  // namespace

void add_reference_files(const Services& services, const Inode& file, const std::string& name) {
  const std::optional<InodeId> directory_id = metadata::find_reference_directory(file);
  if (!directory_id) return;
  auto list_files =
      std::bind_front(list_reference_files, std::ref(services.directory_tree), EntryName{*directory_id, name});
  services.overlay.get_references().set_references(
      file.id, std::make_shared<overlay::ChunkReferences>(services.session, std::move(list_files)));
}

}  // namespace sparsefs::vfs
