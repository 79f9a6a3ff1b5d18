#include "cli/author_columns.h"

#include <pwd.h>

#include <array>
#include <nlohmann/json.hpp>

namespace sparsefs::cli {
namespace {

std::string find_user_name(uid_t uid) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> buffer{};
  getpwuid_r(uid, &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(uid);
}

}  // namespace

AuthorColumns format_author_columns(const nlohmann::json& entry) {
  const nlohmann::json author = entry.value("author", nlohmann::json());
  if (!author.is_object()) return {};
  AuthorColumns columns{.user = find_user_name(author.at("uid")), .command = author.value("command", "-")};
  if (author.contains("pod")) columns.job = "pod:" + author.value("pod", "");
  if (author.contains("slurm_job_id")) columns.job = "slurm:" + author.value("slurm_job_id", "");
  return columns;
}

}  // namespace sparsefs::cli
