// A FUSE daemon that discards what is written: the roofline for any FUSE filesystem's writes. With --serialized the
// kernel sends one write of a file at a time, as it always does before Linux 6.9.
#include <cstdio>

#include "minimal_fs.h"

int main(int argc, char** argv) {
  const bool is_serialized = argc == 3 && std::string_view(argv[2]) == "--serialized";
  if (argc != 2 && !is_serialized) {
    std::fputs("usage: discard_fs MOUNTPOINT [--serialized]\n", stderr);
    return 2;
  }
  return sparsefs::roofline::serve_minimal_fs(argv[1], {.allows_parallel_writes = !is_serialized}) ? 0 : 1;
}
