#include "store/cluster/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/cooperative_yield.h"

namespace sparsefs::store {
namespace {

using Matrix = std::vector<uint8_t>;  // Row-major, with one column per data fragment.

constexpr size_t kTableBytesPerCoefficient = 32;

// Every k rows of a systematic Cauchy matrix are invertible. With k = 1, all ones makes each fragment a plain copy.
Matrix build_generator_matrix(const ChunkLayout& layout) {
  const int column_count = layout.count_data_fragments();
  Matrix matrix(layout.count_fragments() * column_count, 1);
  if (column_count > 1) gf_gen_cauchy1_matrix(matrix.data(), layout.count_fragments(), column_count);
  return matrix;
}

void append_row(Matrix& output, const Matrix& source, size_t row, size_t column_count) {
  output.insert(output.end(), source.begin() + row * column_count, source.begin() + (row + 1) * column_count);
}

Buffer pad_with_zeros(const Buffer& data, size_t size) {
  if (data.size() == size) return data;
  const Buffer padded = Buffer::allocate(size);
  std::fill(std::ranges::copy(data.span(), padded.data()).out, padded.data() + size, 0);
  return padded;
}

// Returns one buffer of `size` bytes per row of `matrix`.
std::vector<Buffer> multiply_buffers(Matrix matrix, std::vector<Buffer> inputs, size_t size) {
  const size_t row_count = matrix.size() / inputs.size();
  std::vector<Buffer> outputs(row_count, inputs.front());
  if (inputs.size() == 1 || row_count == 0) return outputs;
  std::vector<uint8_t*> input_pointers;
  std::vector<uint8_t*> output_pointers;
  input_pointers.reserve(inputs.size());
  output_pointers.reserve(row_count);
  for (Buffer& input : inputs) input_pointers.push_back((input = pad_with_zeros(input, size)).data());
  for (Buffer& output : outputs) output_pointers.push_back((output = Buffer::allocate(size)).data());
  std::vector<uint8_t> tables(matrix.size() * kTableBytesPerCoefficient);
  ec_init_tables(inputs.size(), row_count, matrix.data(), tables.data());
  ec_encode_data(size, inputs.size(), row_count, tables.data(), input_pointers.data(), output_pointers.data());
  return outputs;
}

// Returns the coefficients of the parity fragments, in the form that ec_encode_data() takes.
std::vector<uint8_t> build_parity_tables(const ChunkLayout& layout) {
  const size_t data_count = layout.count_data_fragments();
  Matrix matrix = build_generator_matrix(layout);
  std::vector<uint8_t> tables(layout.scheme.parity_fragments * data_count * kTableBytesPerCoefficient);
  ec_init_tables(data_count, layout.scheme.parity_fragments, matrix.data() + data_count * data_count, tables.data());
  return tables;
}

// Returns kBlockSize readable bytes: the `length` bytes of `payload` at `offset`, and then zeros.
const uint8_t* load_block(const BufferList& payload, size_t offset, size_t length, Buffer& scratch) {
  if (length == format::kBlockSize) {
    if (const ByteSpan block = payload.find_contiguous({offset, length}); !block.empty()) return block.data();
  }
  if (scratch.empty()) scratch = Buffer::allocate(format::kBlockSize);
  if (length > 0) payload.copy_to(offset, scratch.span().first(length));
  std::ranges::fill(scratch.span().subspan(length), 0);
  return scratch.data();
}

}  // namespace

void EncodedChunk::encode_fragments(ErasureScheme new_scheme) {
  if (!fragments.empty() && scheme == new_scheme) return;
  scheme = new_scheme;
  const ChunkLayout layout{{{}, static_cast<uint32_t>(data.size())}, scheme};
  const size_t data_count = layout.count_data_fragments();
  const size_t stride = layout.get_stride();
  // With one data fragment, the others are copies of it.
  const size_t parity_count = data_count > 1 ? scheme.parity_fragments : 0;
  const bool needs_hashes = block_hashes.empty();
  block_hashes.resize((data.size() + format::kBlockSize - 1) / format::kBlockSize);
  fragments.clear();
  for (size_t index = 0; index < data_count; ++index) {
    fragments.push_back({data.slice({index * stride, layout.get_payload_size(index)})});
  }
  for (size_t index = 0; index < parity_count; ++index) fragments.push_back({BufferList(Buffer::allocate(stride))});

  std::vector<uint8_t> tables = build_parity_tables(layout);
  std::vector<Buffer> scratch_blocks(data_count);
  std::vector<uint8_t*> blocks(fragments.size());
  for (size_t offset = 0; offset < stride; offset += format::kBlockSize) {
    for (size_t index = 0; index < data_count; ++index) {
      const BufferList& payload = fragments[index].payload;
      const size_t length = std::min<size_t>(format::kBlockSize, payload.size() - std::min(offset, payload.size()));
      ByteSpan block = parity_count == 0 && length > 0 ? payload.find_contiguous({offset, length}) : ByteSpan();
      if (block.empty()) block = {load_block(payload, offset, length, scratch_blocks[index]), length};
      blocks[index] = const_cast<uint8_t*>(block.data());
      if (length == 0) continue;
      yield_if_requested();
      // The checksum goes first: it reads sequentially, and so loads the block faster than the 16 streams of BLAKE3.
      fragments[index].checksums.push_back(compute_crc32c(block));
      if (needs_hashes)
        block_hashes[(index * stride + offset) / format::kBlockSize] = format::compute_block_hash(block);
    }
    if (parity_count == 0) continue;
    for (size_t index = data_count; index < blocks.size(); ++index) {
      blocks[index] = fragments[index].payload.get_parts().front().data() + offset;
    }
    ec_encode_data(format::kBlockSize, data_count, parity_count, tables.data(), blocks.data(), &blocks[data_count]);
    for (size_t index = data_count; index < blocks.size(); ++index) {
      fragments[index].checksums.push_back(compute_crc32c({blocks[index], format::kBlockSize}));
    }
  }
  fragments.resize(layout.count_fragments(), Fragment(fragments.front()));
}

std::vector<FragmentRecord> encode_chunk(const ChunkLayout& layout, const format::VerifiedBlocks& chunk) {
  CHECK(chunk.offset() == 0 && chunk.data().size() == layout.chunk.length);
  EncodedChunk encoded{BufferList(chunk.data()), chunk.block_hashes()};
  encoded.encode_fragments(layout.scheme);
  std::vector<FragmentRecord> records;
  for (const auto& [payload, checksums] : encoded.fragments) {
    const FragmentId id{layout, static_cast<uint8_t>(records.size())};
    records.push_back({payload.join(), build_trailer(id, encoded.block_hashes, checksums)});
  }
  return records;
}

std::vector<Buffer> decode_fragments(const ChunkLayout& layout, std::span<const FragmentWindow> inputs,
                                     std::span<const uint8_t> output_indexes, size_t window_size) {
  const size_t data_count = layout.count_data_fragments();
  CHECK(inputs.size() == data_count);
  const Matrix generator = build_generator_matrix(layout);
  Matrix input_rows;
  std::vector<Buffer> input_buffers;
  for (const FragmentWindow& input : inputs) {
    append_row(input_rows, generator, input.index, data_count);
    input_buffers.push_back(input.data);
  }
  Matrix inverse(input_rows.size());
  CHECK(gf_invert_matrix(input_rows.data(), inverse.data(), data_count) == 0);
  Matrix output_rows;
  for (const uint8_t index : output_indexes) append_row(output_rows, inverse, index, data_count);
  return multiply_buffers(std::move(output_rows), std::move(input_buffers), window_size);
}

}  // namespace sparsefs::store
