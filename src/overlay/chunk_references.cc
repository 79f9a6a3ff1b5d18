#include "overlay/chunk_references.h"

namespace sparsefs::overlay {

std::optional<format::ChunkRef> ChunkReferences::find_chunk(const ChunkFinder& find_in_revision,
                                                            LazyUploadPin& upload_pin, const CallContext& context) {
  const auto files = get_files(context);
  if (!files) return std::nullopt;
  const auto has_chunk = [&](const auto& file) { return find_in_revision(file.second).has_value(); };
  const auto file = std::ranges::find_if(**files, has_chunk);
  if (file == (*files)->end()) return std::nullopt;
  // The revision of the listing has no pin, and may have been replaced since.
  const Result<PinnedRevision> pinned = pin_file(file->first, context);
  if (!pinned) return std::nullopt;
  const std::optional<format::ChunkRef> chunk = find_in_revision(pinned->revision);
  return chunk && upload_pin.try_set_reference_pin(pinned->pin) ? chunk : std::nullopt;
}

Result<std::shared_ptr<const ChunkReferences::Files>> ChunkReferences::get_files(const CallContext& context) {
  auto ownership = TRY(mutex_.lock(context));
  const TimedMutexLock lock(mutex_, std::move(ownership));
  if (files_) return files_;
  Files files;
  for (const metadata::Inode& inode : list_files_(context).value_or(std::vector<metadata::Inode>())) {
    files.emplace_back(inode.id, inode.head.revision);
  }
  return files_ = std::make_shared<const Files>(std::move(files));
}

Result<PinnedRevision> ChunkReferences::pin_file(metadata::InodeId id, const CallContext& context) {
  auto ownership = TRY(mutex_.lock(context));
  const TimedMutexLock lock(mutex_, std::move(ownership));
  if (auto pin = pin_.lock()) return PinnedRevision{files_->front().second, std::move(pin)};
  const metadata::PinnedInode head = TRY(session_.pin_head(id, {}, context));
  files_ = std::make_shared<const Files>(Files{{id, head.inode.head.revision}});
  pin_ = head.pin;
  return PinnedRevision{head.inode.head.revision, head.pin};
}

}  // namespace sparsefs::overlay
