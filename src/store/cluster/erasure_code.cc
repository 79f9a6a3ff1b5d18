#include "store/cluster/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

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

}  // namespace

std::vector<FragmentRecord> encode_chunk(const ChunkLayout& layout, const format::VerifiedBlocks& chunk) {
  CHECK(chunk.offset() == 0 && chunk.data().size() == layout.chunk.length);
  const uint32_t data_count = layout.count_data_fragments();
  std::vector<Buffer> payloads;
  payloads.reserve(layout.count_fragments());
  for (uint32_t index = 0; index < data_count; ++index) {
    payloads.push_back(chunk.data().slice(index * layout.get_stride(), layout.get_payload_size(index)));
  }
  Matrix parity_rows = build_generator_matrix(layout);
  parity_rows.erase(parity_rows.begin(), parity_rows.begin() + data_count * data_count);
  for (Buffer& parity : multiply_buffers(std::move(parity_rows), payloads, layout.get_payload_size(0))) {
    payloads.push_back(std::move(parity));
  }

  std::vector<FragmentRecord> records;
  std::vector<uint32_t> checksums;
  for (size_t index = 0; index < payloads.size(); ++index) {
    if (index == 0 || data_count > 1) checksums = compute_block_checksums(payloads[index].span());
    const FragmentId id{layout, static_cast<uint8_t>(index)};
    records.push_back({payloads[index], build_trailer(id, chunk.block_hashes(), checksums)});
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
