#include "net/tls.h"

namespace sparsefs::net {

TlsOptions TlsOptions::parse(ConfigReader& reader) {
  TlsOptions options;
  reader.read_path("tls.ca_file", options.ca_file);
  reader.read_path("tls.certificate_file", options.certificate_file);
  reader.read_path("tls.key_file", options.key_file);
  return options;
}

}  // namespace sparsefs::net
