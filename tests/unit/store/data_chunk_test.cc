#include "store/data_chunk.h"

#include <gtest/gtest.h>

#include "base/metrics.h"
#include "support/memory_chunk_store.h"
#include "support/sample_bytes.h"

namespace sparsefs::store {
namespace {

// Reports the scheme 12+3, and can flip a bit of the next chunk before it is hashed, as faulty memory would.
class HintingStore : public MemoryChunkStore {
 public:
  std::unique_ptr<PreparedChunk> prepare_chunk(const BufferList& data) override {
    if (std::exchange(flips_next_bit, false)) data.get_parts().front().data()[1000] ^= 1;
    return std::make_unique<HintedChunk>(MemoryChunkStore::prepare_chunk(data));
  }

  bool flips_next_bit = false;

 private:
  class HintedChunk : public PreparedChunk {
   public:
    explicit HintedChunk(std::unique_ptr<PreparedChunk> chunk) : chunk_(std::move(chunk)) {}

    const Hash& get_id() const override { return chunk_->get_id(); }
    Status put(format::UploadId upload_id, const CallContext& context) override {
      return chunk_->put(upload_id, context);
    }
    format::SchemeHint get_scheme_hint() const override { return {12, 3}; }

   private:
    const std::unique_ptr<PreparedChunk> chunk_;
  };
};

class DataChunkTest : public testing::Test {
 protected:
  format::ChunkRef put_weights(bool should_compress, uint64_t format_version) {
    const auto chunk = DataChunk(store_, weights_, should_compress, format_version).put(1, {Deadline::max()}).value();
    EXPECT_TRUE(store_.has_bytes(chunk, 0, weights_.join().span()));
    return chunk;
  }

  double get_increase(const std::string& name) { return collect_metric_totals()[name] - initial_totals_[name]; }

  HintingStore store_;
  const BufferList weights_{make_sample_bytes(SampleKind::kBf16, kMiB + 1, 1)};
  std::map<std::string, double> initial_totals_ = collect_metric_totals();
};

TEST_F(DataChunkTest, CompressesAndRecordsTheScheme) {
  const format::ChunkRef chunk = put_weights(true, 3);
  EXPECT_LT(chunk.length, weights_.size() * 7 / 10);
  EXPECT_EQ(get_increase("compression_saved_bytes"), weights_.size() - chunk.length);
  EXPECT_EQ(chunk.scheme_hint.data_fragments, 12);
  EXPECT_EQ(chunk.scheme_hint.parity_fragments, 3);
  EXPECT_FALSE(put_weights(false, 3).is_encoded());
}

TEST_F(DataChunkTest, WritesNoNewFieldBeforeFormatVersion3) {
  const format::ChunkRef chunk = put_weights(true, 2);
  EXPECT_FALSE(chunk.is_encoded());
  EXPECT_FALSE(chunk.scheme_hint.is_known());
}

TEST_F(DataChunkTest, StoresThePlainBytesIfTheEncodedOnesAreWrong) {
  store_.flips_next_bit = true;
  EXPECT_FALSE(put_weights(true, 3).is_encoded());
  EXPECT_EQ(store_.count_stored_bytes(), weights_.size());
  EXPECT_EQ(get_increase("compression_failures"), 1);
}

TEST_F(DataChunkTest, ComparesPlainBytes) {
  const format::ChunkRef encoded = put_weights(true, 3);
  const format::ChunkRef plain = put_weights(true, 2);
  const BufferList other_weights(make_sample_bytes(SampleKind::kBf16, weights_.size(), 2));
  const BufferList stored_bytes(store_.find_chunk(encoded).value().data());
  for (const format::ChunkRef& chunk : {encoded, plain}) {
    EXPECT_TRUE(DataChunk(store_, weights_, true, 3).is_equal_to(chunk));
    EXPECT_FALSE(DataChunk(store_, other_weights, true, 3).is_equal_to(chunk));
    EXPECT_FALSE(DataChunk(store_, stored_bytes, false, 3).is_equal_to(chunk));
  }
}

}  // namespace
}  // namespace sparsefs::store
