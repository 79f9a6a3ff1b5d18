#include "store_server/acceptor_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "store_server/preallocated_file.h"

namespace sparsefs::store_server {
namespace {

constexpr uint64_t kSlotSize = store::kMaxPaxosFrameSize;
constexpr uint64_t kSlotCount = 2;
static_assert(kSlotSize % kPageSize == 0);

// The sequence and its complement.
using Marker = std::array<uint64_t, 2>;

MutableByteSpan as_bytes(Marker& marker) { return {reinterpret_cast<uint8_t*>(marker.data()), sizeof marker}; }

// Writes zeros, because the first write to a block from fallocate() would change metadata.
Result<File> open_with_size(const std::filesystem::path& path, int flags, uint64_t size) {
  File file = TRY(File::open(path, O_RDWR | O_CREAT | flags));
  disable_copy_on_write(file);
  const off_t present_size = ::lseek(file.descriptor(), 0, SEEK_END);
  if (present_size < 0) return make_system_error("cannot get the size of " + path.string());
  if (std::cmp_less(present_size, size)) TRY(file.write_at(present_size, std::vector<uint8_t>(size - present_size)));
  return file;
}

}  // namespace

Result<AcceptorFile> AcceptorFile::open(const std::filesystem::path& directory) {
  AcceptorFile file;
  file.marker_ = TRY(open_with_size(directory / "anchor.written", 0, sizeof(Marker)));
  file.slots_ = TRY(open_with_size(directory / "anchor", O_DSYNC, kSlotCount * kSlotSize));
  // A killed process may have left a write that is not durable yet.
  TRY(file.slots_.sync());
  TRY(TRY(File::open(directory, O_RDONLY | O_DIRECTORY)).sync());
  std::ignore = ::fcntl(file.slots_.descriptor(), F_SETFL, O_DIRECT);  // Old tmpfs refuses it.
  file.load_state();
  return file;
}

void AcceptorFile::load_state() {
  const Buffer slot = Buffer::allocate(kSlotSize);
  for (uint64_t index = 0; index < kSlotCount; ++index) {
    const auto stored = slots_.read_at(index * kSlotSize, slot.span()).and_then([&] {
      return store::decode_acceptor_state(slot.span());
    });
    if (stored && stored->sequence > stored_.sequence) stored_ = *stored;
  }
  Marker marker{};
  const bool has_lost_write =
      marker_.read_at(0, as_bytes(marker)) && marker[0] == ~marker[1] && marker[0] > stored_.sequence;
  if (has_lost_write) {
    spdlog::error("the file `anchor` has lost its write {}, so this node joins the anchor as a new member", marker[0]);
    // The next write replaces the damaged slot.
    stored_.sequence += (marker[0] - stored_.sequence + 1) / kSlotCount * kSlotCount;
  }
  is_id_durable_ = stored_.state.id != 0 && !has_lost_write;
  if (!is_id_durable_) stored_.state.id = store::generate_nonzero_id();
}

Status AcceptorFile::write_state(const store::AcceptorState& state) {
  store::StoredAcceptorState stored{stored_.sequence + 1, state};
  const Buffer frame = store::encode_acceptor_state(stored);
  if (frame.size() > kSlotSize) {
    return make_error(ErrorCode::kTooLarge, "{} bytes exceed the anchor's slot of {}", frame.size(), kSlotSize);
  }
  const Buffer pages = Buffer::allocate((frame.size() + kPageSize - 1) / kPageSize * kPageSize);
  std::fill(std::ranges::copy(frame.span(), pages.data()).out, pages.data() + pages.size(), 0);
  TRY(slots_.write_at(stored.sequence % kSlotCount * kSlotSize, pages.span()));
  Marker marker{stored.sequence, ~stored.sequence};
  std::ignore = marker_.write_at(0, as_bytes(marker));
  stored_ = std::move(stored);
  is_id_durable_ = true;
  return {};
}

}  // namespace sparsefs::store_server
