#include "vfs/process/author_rules.h"

#include <algorithm>
#include <ranges>

#include "base/word_reader.h"

namespace sparsefs::vfs {
namespace {

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) parts.emplace_back(part);
  return parts;
}

std::string_view get_base_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string sanitize_field(std::string_view text) {
  std::string field(text.substr(0, kMaxAuthorFieldLength));
  std::ranges::replace_if(field, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return field;
}

// The search for the script ends at the first option that may take a value, such as the program text of -c.
std::string format_command(const procfs::Invocation& invocation) {
  constexpr std::string_view kValuelessOptionLetters = "BEIOPSbeilqsuvx";
  std::string program(get_base_name(invocation.program));
  const bool is_python = program.starts_with("python");
  if (!is_python && program != "bash" && program != "dash" && program != "sh") return program;
  const std::vector<std::string_view> arguments = split_text(invocation.arguments, '\0');
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view argument = arguments[index];
    if (is_python && argument == "-m" && index + 1 < arguments.size()) {
      return std::format("{} -m {}", program, arguments[index + 1]);
    }
    if (!argument.starts_with('-')) {
      const bool is_script = argument.ends_with(is_python ? ".py" : ".sh");
      return is_script ? std::format("{} {}", program, get_base_name(argument)) : program;
    }
    if (argument == "-" || argument.find_first_not_of(kValuelessOptionLetters, 1) != std::string_view::npos) break;
  }
  return program;
}

// Empty if `name` is not set.
std::string_view find_variable(const std::vector<std::string_view>& variables, std::string_view name) {
  for (const std::string_view variable : variables) {
    if (variable.starts_with(name) && variable.substr(name.size()).starts_with('=')) {
      return variable.substr(name.size() + 1);
    }
  }
  return {};
}

// Slurm names a control group "job_ID". The kubelet names one "podUID", or with systemd "kubepods-CLASS-podUID.slice",
// which has underscores for the UID's dashes.
metadata::Author parse_control_groups(std::string_view text) {
  constexpr std::string_view kJobPrefix = "job_";
  constexpr std::string_view kPodPrefix = "pod";
  constexpr size_t kPodUidLength = 36;
  metadata::Author author;
  for (const std::string_view line : split_text(text, '\n')) {
    for (std::string_view name : split_text(line, '/')) {
      name = name.substr(0, name.find('.'));
      if (name.starts_with(kJobPrefix) && line.contains("slurm")) author.slurm_job_id = name.substr(kJobPrefix.size());
      const size_t pod_index = name.rfind(kPodPrefix);
      if (pod_index == std::string_view::npos) continue;
      const std::string_view uid = name.substr(pod_index + kPodPrefix.size());
      if (uid.size() == kPodUidLength) author.pod = uid;
    }
  }
  std::ranges::replace(author.pod, '_', '-');
  return author;
}

}  // namespace

metadata::Author extract_author(const procfs::Invocation& invocation) {
  const std::vector<std::string_view> variables = split_text(invocation.environment, '\0');
  const metadata::Author groups = parse_control_groups(invocation.control_groups);
  std::string_view job_id = groups.slurm_job_id;
  if (job_id.empty()) job_id = find_variable(variables, "SLURM_JOB_ID");
  std::string_view pod;
  if (!groups.pod.empty() || !find_variable(variables, "KUBERNETES_SERVICE_HOST").empty()) {
    pod = find_variable(variables, "POD_NAME");
    if (pod.empty()) pod = find_variable(variables, "HOSTNAME");
    if (pod.empty()) pod = groups.pod;
  }
  return {.command = sanitize_field(format_command(invocation)),
          .slurm_job_id = parse_integer(job_id) ? sanitize_field(job_id) : "",
          .pod = sanitize_field(pod)};
}

}  // namespace sparsefs::vfs
