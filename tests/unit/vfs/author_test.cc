#include <gtest/gtest.h>

#include <latch>

#include "vfs/process/author_resolver.h"
#include "vfs/process/author_rules.h"

namespace sparsefs::vfs {
namespace {

// Replaces each '|' by NUL.
std::string make_list(std::string text) {
  std::ranges::replace(text, '|', '\0');
  return text;
}

std::string extract_command(const std::string& program, const std::string& arguments) {
  return extract_author({.program = program, .arguments = make_list(arguments)}).command;
}

metadata::Author extract_job(const std::string& environment, const std::string& control_groups = "0::/\n") {
  return extract_author({.environment = make_list(environment), .control_groups = control_groups});
}

TEST(AuthorTest, CommandHasOnlyTheProgramAndItsScript) {
  EXPECT_EQ(extract_command("/bin/python3.12", "python|-u|/home/a/train.py|--token|secret|"), "python3.12 train.py");
  EXPECT_EQ(extract_command("/bin/python", "python|-m|llm.train|secret|"), "python -m llm.train");
  EXPECT_EQ(extract_command("/bin/bash", "bash|-eux|save.sh|secret|"), "bash save.sh");
  EXPECT_EQ(extract_command("/bin/bash", "bash|-ec|TOKEN=secret ./save.sh|"), "bash");
  EXPECT_EQ(extract_command("/bin/curl", "curl secret|secret.py|"), "curl");
  for (const char* arguments : {"python|-c|secret.py|", "python|-|secret.py|", "python|tool|secret.py|", ""}) {
    EXPECT_EQ(extract_command("/bin/python", arguments), "python") << arguments;
  }
}

TEST(AuthorTest, FieldsAreShortAndPrintable) {
  EXPECT_EQ(extract_command("/bin/a\x1b\n\xff", ""), "a???");
  EXPECT_EQ(extract_command(std::string(1000, 'a'), "").size(), kMaxAuthorFieldLength);
}

TEST(AuthorTest, FindsTheSlurmJob) {
  EXPECT_EQ(extract_job("SLURM_JOB_IDS=1|SLURM_JOB_ID=42|").slurm_job_id, "42");
  EXPECT_EQ(extract_job("SLURM_JOB_ID=42|", "0::/system.slice/slurmstepd.scope/job_7/step_0\n").slurm_job_id, "7");
  EXPECT_EQ(extract_job("", "2:cpu:/\n1:memory:/slurm/uid_1000/job_8\n").slurm_job_id, "8");
  EXPECT_EQ(extract_job("SLURM_JOB_ID=secret|HOSTNAME=node|", "0::/ci/job_9\n"), metadata::Author());
}

TEST(AuthorTest, FindsThePod) {
  const std::string uid = "0f3c1a52-7b1e-4c0d-9a55-2d6e8f901b34";
  EXPECT_EQ(extract_job("KUBERNETES_SERVICE_HOST=api|HOSTNAME=worker-0|").pod, "worker-0");
  EXPECT_EQ(extract_job("KUBERNETES_SERVICE_HOST=api|HOSTNAME=node|POD_NAME=worker-1|").pod, "worker-1");
  EXPECT_EQ(extract_job("", "0::/kubepods/burstable/pod" + uid + "/abc\n").pod, uid);
  EXPECT_EQ(extract_job("", "0::/kubepods.slice/kubepods-pod0f3c1a52_7b1e_4c0d_9a55_2d6e8f901b34.slice/a\n").pod, uid);
}

TEST(AuthorTest, BlockedLookupGivesTheUserIdAfterTheTimeout) {
  std::latch mmap_lock(1);
  AuthorResolver resolver(
      [&](ThreadId) {
        mmap_lock.wait();
        return metadata::Author{.command = "late"};
      },
      Duration(1));
  EXPECT_EQ(*AuthorResolver::finish_lookup(resolver.start_lookup({.uid = 7})), metadata::Author{.uid = 7});
  mmap_lock.count_down();
}

}  // namespace
}  // namespace sparsefs::vfs
