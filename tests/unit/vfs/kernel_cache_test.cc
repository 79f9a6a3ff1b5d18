#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

class FailingBackingCache final : public BackingCache, public KernelCache {
 public:
  BackingCache* get_backing_cache() override { return this; }
  Result<uint64_t> get_size(KernelInodeId) const override { return make_failure(); }
  Status set_size(KernelInodeId, uint64_t) override { return make_failure(); }
  Status write_pages(KernelInodeId, uint64_t, ByteSpan) override { return make_failure(); }
  Status write_back_pages(KernelInodeId, ByteRange) override { return make_failure(); }
  Result<File> open_pages(KernelInodeId) override { return make_failure(); }
  bool try_read_pages(const File&, uint64_t, MutableByteSpan) override { return false; }
  Status store_pages(KernelInodeId, uint64_t, const Buffer&) override { return make_failure(); }
  Result<Buffer> retrieve_pages(KernelInodeId, ByteRange, const CallContext&) override { return make_failure(); }
  bool supports_direct_mappings() const override { return true; }
  bool is_background_queue_congested() const override { return false; }
  dev_t get_device() const override { return 1; }

 private:
  static std::unexpected<Error> make_failure() { return make_error(ErrorCode::kIo, "injected failure"); }
  void send_attribute_invalidation(KernelInodeId) override {}
  void send_page_invalidation(KernelInodeId, ByteRange) override {}
};

using KernelCacheTest = FileCommitterTest;

TEST_F(KernelCacheTest, FailedRefreshOfTheBackingSizeMarksTheCacheAsStale) {
  const FileHandlePointer handle = unwrap(host.open_file(host.start_process(), name, O_RDONLY));
  KernelInode& node = *handle->get_node();
  ASSERT_FALSE(node.has_unknown_kernel_size());
  EXPECT_FALSE(FailingBackingCache().refresh_backing_size(node, *handle->get_file(), context));
  EXPECT_TRUE(node.has_unknown_kernel_size());
}

}  // namespace
}  // namespace sparsefs::vfs
