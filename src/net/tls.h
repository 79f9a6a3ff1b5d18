#pragma once

#include <filesystem>
#include <memory>

#include "base/config_reader.h"

namespace sparsefs::net {

// The [tls] section: PEM files of the cluster CA and of this process's certificate and key.
struct TlsOptions {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;

  static TlsOptions parse(ConfigReader& reader);
};

}  // namespace sparsefs::net
