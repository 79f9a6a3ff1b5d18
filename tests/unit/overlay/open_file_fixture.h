#pragma once

#include <gtest/gtest.h>

#include <random>

#include "overlay/open_file.h"
#include "support/memory_backend.h"
#include "support/wait.h"

namespace sparsefs::overlay {

using Bytes = MemoryBackend::Bytes;

// Limits so small that a few hundred operations reach every one of them.
inline constexpr OverlayOptions kSmallLimits{.io_timeout = std::chrono::minutes(1),
                                             .staging_size = 8 * kMiB,
                                             .chunk_size = 4096,
                                             .upload_concurrency = 4,
                                             .min_layer_bytes = 16384,
                                             .max_layer_range_count = 8,
                                             .max_sealed_layer_count = 4,
                                             .max_uploaded_range_count = 16,
                                             .min_garbage_bytes = 8192};
inline constexpr uint64_t kMaxModelSize = 100000;
inline constexpr metadata::InodeId kInodeId = 2;

inline CallContext make_test_context() { return {make_deadline(std::chrono::minutes(1))}; }

// An open file, and the byte array that it must equal.
class OpenFileFixture {
 public:
  explicit OpenFileFixture(uint64_t seed, const OverlayOptions& options = kSmallLimits)
      : random(seed), overlay(Overlay::create(options, backend.get_services(), testing::TempDir()).value()) {
    reopen();
  }

  std::shared_ptr<OpenFile> open_inode(metadata::InodeId id) {
    return overlay->open_file(retry_call([&] { return backend.session.pin_head(id, {}, {}); }).value(),
                              std::bind_front(&MemorySession::commit, &backend.session));
  }
  void reopen() { file = open_inode(kInodeId); }

  // Repeats `call` while an injected fault fails it.
  template <typename Call>
  static std::invoke_result_t<Call> retry_call(Call call) {
    return net::retry_while_unavailable(make_test_context(), call);
  }

  uint64_t pick_below(uint64_t limit) { return random() % limit; }
  ByteRange pick_range() { return {pick_below(kMaxModelSize), 1 + pick_below(pick_below(4) == 0 ? 20000 : 200)}; }

  Bytes generate_bytes(size_t length) {
    Bytes bytes(length);
    for (uint8_t& byte : bytes) byte = 1 + pick_below(255);
    return bytes;
  }

  void store_in_model(uint64_t offset, const Bytes& bytes) {
    model.resize(std::max(model.size(), offset + bytes.size()));
    std::ranges::copy(bytes, model.begin() + offset);
  }

  void write(uint64_t offset, const Bytes& bytes, WriterId writer = 1) {
    const Result<StagedBytes> staged = file->stage_bytes(bytes);
    ASSERT_TRUE(staged) << staged.error().message;
    ASSERT_TRUE(file->apply_write({{offset, bytes.size()}, *staged}, writer));
    store_in_model(offset, bytes);
  }

  Bytes slice_model(ByteRange range) const {
    return {model.begin() + std::min(range.offset, model.size()), model.begin() + std::min(range.end(), model.size())};
  }

  void check_read(ByteRange range) const {
    const Result<Buffer> bytes = file->read(range);
    ASSERT_TRUE(bytes) << bytes.error().message;
    ASSERT_TRUE(Bytes(bytes->data(), bytes->data() + bytes->size()) == slice_model(range));
  }

  Status flush() const { return file->flush(file->take_cut()); }
  std::vector<Bytes> get_history() { return backend.get_history(kInodeId); }
  std::vector<Bytes> get_drafts() { return backend.get_drafts(kInodeId); }

  std::mt19937_64 random;
  MemoryBackend backend;
  std::unique_ptr<Overlay> overlay;
  std::shared_ptr<OpenFile> file;
  Bytes model;
};

}  // namespace sparsefs::overlay
