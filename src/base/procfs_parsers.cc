#include <sys/sysmacros.h>

#include <ranges>

#include "base/procfs.h"
#include "base/word_reader.h"

namespace sparsefs::procfs {
namespace {

// The rest of the line of `text` that starts with `key`. Empty if there is none.
WordReader find_line(std::string_view text, std::string_view key) {
  size_t position = text.find(key);
  while (position != std::string_view::npos && position > 0 && text[position - 1] != '\n') {
    position = text.find(key, position + 1);
  }
  if (position == std::string_view::npos) return WordReader("");
  text.remove_prefix(position + key.size());
  return WordReader(text.substr(0, text.find('\n')));
}

std::vector<uint32_t> read_numbers(WordReader words) {
  std::vector<uint32_t> numbers;
  while (const auto number = words.read_number<uint32_t>()) numbers.push_back(*number);
  return numbers;
}

template <typename T>
std::optional<std::pair<T, T>> parse_number_pair(std::string_view word, char separator, int base) {
  const size_t position = word.find(separator);
  if (position == std::string_view::npos) return std::nullopt;
  const auto first = parse_integer<T>(word.substr(0, position), base);
  const auto second = parse_integer<T>(word.substr(position + 1), base);
  return first && second ? std::optional(std::pair(*first, *second)) : std::nullopt;
}

std::optional<dev_t> parse_device(std::string_view word, int base) {
  const auto numbers = parse_number_pair<unsigned>(word, ':', base);
  return numbers ? std::optional(makedev(numbers->first, numbers->second)) : std::nullopt;
}

}  // namespace

std::optional<TaskStatus> parse_status(std::string_view text) {
  const auto read_id = [&](std::string_view key) { return find_line(text, key).read_number<TaskId>().value_or(0); };
  const auto read_mask = [&](std::string_view key) { return find_line(text, key).read_number(16).value_or(0); };
  const std::string_view state = find_line(text, "State:").read_word();
  if (state.empty()) return std::nullopt;
  return TaskStatus{.process_id = read_id("Tgid:"),
                    .parent_id = read_id("PPid:"),
                    .tracer_id = read_id("TracerPid:"),
                    .real_uid = read_id("Uid:"),
                    .namespace_process_ids = read_numbers(find_line(text, "NStgid:")),
                    .group_ids = read_numbers(find_line(text, "Groups:")),
                    .effective_capabilities = read_mask("CapEff:"),
                    .is_zombie = state == "Z" || state == "X",
                    .is_runnable = state == "R",
                    .has_address_space = !find_line(text, "VmSize:").read_word().empty(),
                    .code_size = find_line(text, "VmExe:").read_number().value_or(0),
                    .thread_pending_signals = read_mask("SigPnd:"),
                    .process_pending_signals = read_mask("ShdPnd:"),
                    .blocked_signals = read_mask("SigBlk:"),
                    .ignored_signals = read_mask("SigIgn:"),
                    .caught_signals = read_mask("SigCgt:")};
}

std::optional<std::chrono::nanoseconds> parse_cpu_time(std::string_view text) {
  return find_line(text, "").read_number().transform([](uint64_t count) { return std::chrono::nanoseconds(count); });
}

std::optional<TaskStatistics> parse_statistics(std::string_view text) {
  // Numbered as in proc_pid_stat(5).
  constexpr size_t kCommandField = 2;
  constexpr size_t kFlagsField = 9;
  constexpr size_t kStartTimeField = 22;
  constexpr size_t kExitCodeField = 52;
  constexpr uint64_t kExitingFlag = 0x4;     // PF_EXITING.
  constexpr uint64_t kSignaledFlag = 0x400;  // PF_SIGNALED.
  // The command is in parentheses, and may hold any character.
  WordReader words(text.substr(text.rfind(')') + 1));
  std::array<std::string_view, kExitCodeField + 1> fields;
  for (std::string_view& field : fields | std::views::drop(kCommandField + 1)) field = words.read_word();
  const auto flags = parse_integer(fields[kFlagsField]);
  const auto start_time = parse_integer(fields[kStartTimeField]);
  const auto wait_status = parse_integer<int>(fields[kExitCodeField]);
  if (!flags || !start_time || !wait_status) return std::nullopt;
  return TaskStatistics{(*flags & kExitingFlag) != 0, *start_time, *wait_status, (*flags & kSignaledFlag) != 0};
}

std::optional<DescriptorState> parse_descriptor_state(std::string_view text) {
  const auto position = find_line(text, "pos:").read_number<int64_t>();
  const auto open_flags = find_line(text, "flags:").read_number<int>(8);
  const auto mount_id = find_line(text, "mnt_id:").read_number();
  if (!position || !open_flags || !mount_id) return std::nullopt;
  return DescriptorState{static_cast<uint64_t>(*position), *open_flags, *mount_id,
                         find_line(text, "ino:").read_number<ino_t>()};
}

// A line is "BEGIN-END PERMISSIONS OFFSET MAJOR:MINOR INODE PATH".
std::optional<Mapping> parse_mapping(std::string_view line) {
  WordReader words(line);
  const auto addresses = parse_number_pair<uint64_t>(words.read_word(), '-', 16);
  const std::string_view permissions = words.read_word();
  const auto file_offset = words.read_number(16);
  const auto device = parse_device(words.read_word(), 16);
  const auto inode_number = words.read_number<ino_t>();
  if (!addresses || addresses->second < addresses->first || !file_offset || !device || !inode_number) {
    return std::nullopt;
  }
  return Mapping{.addresses = {addresses->first, addresses->second - addresses->first},
                 .is_writable = permissions.contains('w'),
                 .is_shared = permissions.contains('s'),
                 .file_offset = *file_offset,
                 .file = {*device, *inode_number}};
}

// A line starts with "ID PARENT_ID MAJOR:MINOR ROOT MOUNT_POINT".
std::vector<Mount> parse_mounts(std::string_view text) {
  std::vector<Mount> mounts;
  for (const auto line : std::views::split(text, '\n')) {
    WordReader words{std::string_view(line)};
    const auto id = words.read_number();
    words.read_word();
    const auto device = parse_device(words.read_word(), 10);
    const std::string root(words.read_word());
    const std::string mount_point(words.read_word());
    if (!id || !device || mount_point.empty()) continue;
    std::string_view word = words.read_word();
    while (!word.empty() && word != "-") word = words.read_word();
    mounts.push_back({*id, *device, root, mount_point, std::string(words.read_word())});
  }
  return mounts;
}

// The text is "running", "-1 STACK_POINTER PROGRAM_COUNTER", or the same with a number and six arguments for the -1.
std::optional<SystemCall> parse_system_call(std::string_view text) {
  WordReader words(text);
  const auto number = words.read_number<long>();
  if (!number) return std::nullopt;
  const auto read_register = [&] {
    const std::string_view word = words.read_word();
    return word.starts_with("0x") ? parse_integer(word.substr(2), 16) : std::nullopt;
  };
  SystemCall call{std::max(*number, SystemCall::kNone)};
  if (*number >= 0) {
    for (uint64_t& argument : call.arguments) argument = read_register().value_or(0);
  }
  const auto stack_pointer = read_register();
  const auto program_counter = read_register();
  if (!stack_pointer || !program_counter) return std::nullopt;
  // The kernel clears the program counter of a thread that never returns to user space.
  if (*program_counter == 0) return SystemCall{SystemCall::kKernelWorker};
  call.stack_pointer = *stack_pointer;
  return call;
}

}  // namespace sparsefs::procfs
