#include "base/tracepoint.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file.h"
#include "base/word_reader.h"

namespace sparsefs {
namespace {

constexpr size_t kMaxFormatSize = 4096;

// The glibc headers that the build targets predate these (Linux 5.2).
constexpr long kFsopen = 430;
constexpr long kFsconfig = 431;
constexpr long kFsmount = 432;
constexpr unsigned kCloseOnExecFlag = 1;  // FSOPEN_CLOEXEC and FSMOUNT_CLOEXEC.
constexpr unsigned kCreateCommand = 6;    // FSCONFIG_CMD_CREATE.

// If the host has not mounted tracefs, this makes a mount that is attached nowhere and ends with the descriptor.
Result<File> open_tracefs() {
  if (access("/sys/kernel/tracing/events", F_OK) == 0) return File::open("/sys/kernel/tracing", O_PATH);
  const File context(static_cast<int>(syscall(kFsopen, "tracefs", kCloseOnExecFlag)));
  if (context.descriptor() >= 0 && syscall(kFsconfig, context.descriptor(), kCreateCommand, nullptr, nullptr, 0) == 0) {
    File root(static_cast<int>(syscall(kFsmount, context.descriptor(), kCloseOnExecFlag, 0)));
    if (root.descriptor() >= 0) return root;
  }
  return make_system_error("cannot open tracefs");
}

}  // namespace

Result<TracepointFormat> TracepointFormat::load(std::string_view name) {
  const File root = TRY(open_tracefs());
  const File file(openat(root.descriptor(), std::format("events/{}/format", name).c_str(), O_RDONLY | O_CLOEXEC));
  TracepointFormat format;
  format.name_ = name;
  format.text_.resize(kMaxFormatSize);
  const ssize_t length = file.descriptor() < 0 ? -1 : read(file.descriptor(), format.text_.data(), kMaxFormatSize);
  if (length < 0) return make_system_error("cannot read the format of the tracepoint " + format.name_);
  format.text_.resize(length);
  return format;
}

Result<uint64_t> TracepointFormat::get_field_offset(std::string_view field_name) const {
  return find_number_after(std::format(" {};\toffset:", field_name));
}

Result<uint64_t> TracepointFormat::find_number_after(std::string_view prefix) const {
  std::string_view text = text_;
  const size_t position = text.find(prefix);
  text.remove_prefix(position == std::string_view::npos ? text.size() : position + prefix.size());
  if (const auto number = parse_integer(text.substr(0, text.find_first_of(";\n")))) return *number;
  return make_error(ErrorCode::kUnsupported, "the tracepoint {} has an unknown format", name_);
}

}  // namespace sparsefs
