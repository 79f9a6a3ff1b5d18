#include "maintenance/backup/metadata_image.h"

#include "format/byte_codec.h"
#include "maintenance/collection/mark.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::maintenance {
namespace {

constexpr std::string_view kPageMagic = "SFMI";
constexpr uint8_t kPageVersion = 1;
constexpr uint64_t kTreeCacheSize = kMiB;

}  // namespace

Status ImageWriter::add_key(const etcd::Put& key) {
  format::ByteEncoder record;
  for (const std::string* field : {&key.key, &key.value}) {
    record.write_varint(field->size());
    record.write_bytes(as_byte_span(*field));
  }
  if (!page_.empty() && page_.size() + record.get_bytes().size() > max_page_size_) TRY(store_page());
  if (page_.empty()) {
    page_.assign(kPageMagic.begin(), kPageMagic.end());
    page_.push_back(kPageVersion);
  }
  page_.insert(page_.end(), record.get_bytes().begin(), record.get_bytes().end());
  if (page_.size() <= format::kMaxChunkSize) return {};
  return make_error(ErrorCode::kTooLarge, "etcd key {} does not fit in a chunk of {} bytes", key.key,
                    format::kMaxChunkSize);
}

Status ImageWriter::put_chunk(const format::VerifiedBlocks& chunk) {
  Status status = store_.put(upload_id_, chunk, contexts_.make_context());
  if (has_error_code(status, ErrorCode::kNoSpace)) is_store_full_ = true;
  return status;
}

Status ImageWriter::store_page() {
  const auto chunk = format::VerifiedBlocks::create_chunk(Buffer::copy_from(page_));
  TRY(put_chunk(chunk));
  stored_pages_.push_back(
      {{size_, page_.size()}, format::ChunkRef{{upload_id_, chunk.chunk_id()}, static_cast<uint32_t>(page_.size())}});
  size_ += page_.size();
  page_.clear();
  return {};
}

Result<format::Revision> ImageWriter::finish_image() {
  if (!page_.empty()) TRY(store_page());
  format::ExtentTrees trees(make_store_loader(store_, contexts_.get_timeout()), kTreeCacheSize);
  const auto write_node = [this](const format::VerifiedBlocks& node) { return put_chunk(node); };
  return trees.compose({}, stored_pages_, size_, upload_id_, write_node, contexts_.make_pass_context());
}

Status publish_image(etcd::KeyValueStore& etcd, store::ChunkStore& store, const metadata::ImageRoot& root,
                     const metadata::UploadPin& pin, const CallContext& context) {
  while (true) {
    TRY(metadata::check_context(context, "publishing a metadata image"));
    const auto location_sequence = TRY(store.verify_location(UINT64_MAX, context));
    Status status = metadata::finish_image_root(etcd, root, pin, location_sequence, context);
    if (!location_sequence || !has_error_code(status, ErrorCode::kFenced)) return status;
    const auto location = TRY(etcd.get(metadata::keys::kS3Location, context));
    if (!location || location->mod_revision <= *location_sequence) return status;
  }
}

Status decode_image_page(ByteSpan page, const metadata::BackupKeyVisitor& visitor) {
  if (page.size() <= kPageMagic.size() || !as_string_view(page).starts_with(kPageMagic)) {
    return make_error(ErrorCode::kCorrupt, "a page of a metadata image does not start with {}", kPageMagic);
  }
  if (const uint8_t version = page[kPageMagic.size()]; version != kPageVersion) {
    return make_error(ErrorCode::kUnsupported, "a metadata image has version {}, and this sparsefs supports up to {}",
                      version, kPageVersion);
  }
  for (ByteSpan remaining = page.subspan(kPageMagic.size() + 1); !remaining.empty();) {
    etcd::Put key;
    for (std::string* field : {&key.key, &key.value}) {
      format::ByteDecoder decoder(remaining);
      const uint64_t length = decoder.read_varint();
      if (!decoder.is_valid() || length > decoder.get_remaining_size()) {
        return make_error(ErrorCode::kCorrupt, "a page of a metadata image ends inside a record");
      }
      remaining = remaining.last(decoder.get_remaining_size());
      *field = as_string_view(remaining.first(length));
      remaining = remaining.subspan(length);
    }
    TRY(visitor(key));
  }
  return {};
}

Status read_image(store::ChunkStore& store, const format::Revision& image, const metadata::BackupKeyVisitor& visitor,
                  const ContextFactory& contexts) {
  const format::TreeNodeLoader loader = make_store_loader(store, contexts.get_timeout());
  const CallContext context = contexts.make_pass_context();
  format::ExtentTrees trees(loader, kTreeCacheSize);
  for (const format::Extent& page : TRY(trees.find_extents(image, {0, image.size}, context))) {
    TRY(decode_image_page(TRY(loader(page.chunk, context)).span(), visitor));
  }
  return {};
}

Status append_image_revisions(store::ChunkStore& store, const metadata::ImageRoot& root,
                              format::ChunkSet& known_root_nodes, std::vector<metadata::CollectionRoot>& roots,
                              const ContextFactory& contexts) {
  using Kind = metadata::CollectionRoot::Kind;
  const Kind kind = root.is_automatic ? Kind::kAutomaticImage : Kind::kImage;
  if (const auto& node = root.image.value().root; node && !known_root_nodes.insert(*node).second) return {};
  // Never kAutomaticImage, which counts the space that a replacement of the image would free.
  roots.push_back({Kind::kImage, 0, {root.image.value()}, root.sequence});
  const auto add_revision = [&](const etcd::Put& key) -> Status {
    if (key.key.starts_with(metadata::keys::kImageRoots)) {
      metadata::ImageRoot snapshot = TRY(metadata::decode_image_root({key.key, key.value}));
      snapshot.is_automatic = root.is_automatic;
      return snapshot.image ? append_image_revisions(store, snapshot, known_root_nodes, roots, contexts) : Status();
    }
    if (!metadata::keys::is_head_or_history_entry(key.key)) return {};
    const metadata::CommitRecord commit = TRY(metadata::decode_commit({key.key, key.value}));
    const std::optional<format::ChunkRef>& node = commit.entry.head.revision.root;
    if (node && known_root_nodes.insert(*node).second)
      roots.push_back({kind, commit.inode_id, commit.entry.head, root.sequence});
    return {};
  };
  return read_image(store, root.image.value(), add_revision, contexts);
}

}  // namespace sparsefs::maintenance
