#pragma once

#include "base/config_reader.h"

namespace sparsefs::store {

// The [s3] section. Credentials come from the AWS SDK's sources, so that no config file holds a secret.
struct S3Options {
  std::string bucket;
  std::string prefix = "sparsefs";  // Without a leading or trailing slash. May be empty.
  std::string endpoint;             // A URL. If empty, the AWS endpoint of the region.
  std::string region;               // If empty, the region of the environment or profile, or else us-east-1.
  bool path_style = false;
  std::filesystem::path ca_file = "/etc/ssl/certs/ca-certificates.crt";

  static S3Options parse(ConfigReader& reader);
  // Returns "s3://bucket/prefix".
  std::string format_location() const;
};

}  // namespace sparsefs::store
