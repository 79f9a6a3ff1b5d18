#include "store/chunk_store.h"

#include "base/wait_listener.h"

namespace sparsefs::store {
namespace {

class JoinedChunk final : public PreparedChunk {
 public:
  JoinedChunk(ChunkStore& store, const BufferList& data)
      : store_(store), chunk_(format::VerifiedBlocks::create_chunk(data.join())) {}

  const Hash& get_id() const override { return chunk_.chunk_id(); }
  Status put(format::UploadId upload_id, const CallContext& context) override {
    report_blocking_wait();
    return store_.put(upload_id, chunk_, context);
  }

 private:
  ChunkStore& store_;
  const format::VerifiedBlocks chunk_;
};

}  // namespace

std::unique_ptr<PreparedChunk> ChunkStore::prepare_chunk(const BufferList& data) {
  return std::make_unique<JoinedChunk>(*this, data);
}

}  // namespace sparsefs::store
