#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/file.h"

namespace sparsefs::metadata_server {

// An etcd or etcdutl child process. It is killed when the thread that started it ends, by SIGKILL of the process too.
class EtcdProcess {
 public:
  // The child inherits `lock`, so the data directory stays locked until it has exited.
  static Result<std::unique_ptr<EtcdProcess>> start(const std::filesystem::path& program,
                                                    std::vector<std::string> arguments, const File& lock);
  // Sends SIGTERM, on which a leader hands over, and SIGKILL if that takes long.
  ~EtcdProcess();
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;

  // Fails with kUnavailable once the process has exited.
  Status check_running();
  // Nothing while the process runs, or if a signal ended it.
  std::optional<int> get_exit_status() const;

 private:
  explicit EtcdProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;  // 0 once the process is reaped.
  int wait_status_ = 0;
};

}  // namespace sparsefs::metadata_server
