#pragma once

#include "net/openssl_support.h"
#include "net/tls.h"

namespace sparsefs::net {

enum class TlsRole { kClient, kServer };

// The context presents `certificate_file` and requires a peer certificate issued by any CA in `ca_file`.
Result<TlsContext> create_tls_context(const TlsOptions& options, TlsRole role);

}  // namespace sparsefs::net
