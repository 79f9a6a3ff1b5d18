#include "cli/revision_argument.h"

#include <algorithm>
#include <map>

#include "fuse/control_client.h"

namespace sparsefs::cli {

Result<etcd::Sequence> resolve_revision_argument(const std::filesystem::path& path, const std::string& argument) {
  std::string name = argument;
  std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
  // The sequence of a revision that is no longer retained must not select another one by its ID.
  const bool may_be_sequence = name.find_first_not_of("0123456789") == std::string::npos;
  const size_t min_prefix_length = may_be_sequence ? kShortRevisionLength : 4;
  std::map<std::string, etcd::Sequence> prefix_matches;  // A restore repeats a revision ID.
  size_t age = 0;
  // This host already shows the bytes of a background commit, so those are what the user counts from.
  const nlohmann::json query{{"command", "log"}, {"waits_for_commits", name.starts_with("head")}};
  for (const nlohmann::json& entry : TRY(fuse::query_mount(path, query))) {
    const etcd::Sequence sequence = entry["sequence"];
    const std::string revision = entry["revision"];
    if (name == std::to_string(sequence)) return sequence;
    if (entry["was_head"]) {
      if (name == std::format("head~{}", age) || (name == "head" && age == 0)) return sequence;
      ++age;
    }
    if (name.size() >= min_prefix_length && revision.starts_with(name)) prefix_matches.emplace(revision, sequence);
  }
  if (prefix_matches.size() == 1) return prefix_matches.begin()->second;
  return make_error(ErrorCode::kNotFound, "'{}' matches {} retained revision of {}; `sparsefs log` lists them",
                    argument, prefix_matches.empty() ? "no" : "more than one", path.string());
}

}  // namespace sparsefs::cli
