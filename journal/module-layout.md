# One namespace per module

## Problem

Eleven modules shared one namespace. `Epoch`, `MemberState` and `NodePointer` were each defined twice, the first two as
violations of the one-definition rule in the shipped binary, and "node" had four meanings. `meta/` held the etcd client, the
filesystem's schema and the server's supervisor; `cli/` held a load generator and a process supervisor.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Scope of names | A namespace per module, with other modules' names qualified | `using namespace`, which brings the collisions back; a namespace per subdirectory, which gives `store::cluster::` in hundreds of lines for no collision |
| `base` | Plain `sparsefs` | `base::Result` in every signature |
| `Result` | A `[[nodiscard]]` subclass of `std::expected` | The attribute on each function, which a new function would lack. libstdc++ 14 does not mark `std::expected` |
| Time | A `Clock` interface where a test must control it, and `SteadyClock` elsewhere | A clock parameter in all 78 files that read the time |

A script moved the files and qualified each name that a file's headers declare in another module. The compiler found its
mistakes; the one of interest was `Operation`, which both `etcd` and `store` declare. All 424 integration tests then passed with
their assertions unchanged.

## Wrong guesses

The subclass was expected to be free. `std::expected::and_then` refuses a function that returns a subclass, and the inherited
`operator==` is ambiguous with its reversed form, so `Result` defines both.

One launcher does not serve etcd: `posix_spawn` cannot set the parent-death signal, and `fork` in a mount that has gigabytes
mapped is slow. `EtcdProcess` therefore still forks, and everything else uses `spawn_process`.
