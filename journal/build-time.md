# Build and lint time

## Problem

There are about 200 translation units, and CI compiles and lints all of them from nothing. Figures are user CPU seconds
for one file, one run each, on a machine at a load average of 75 to 95, so read them as ratios.

| Change | Before | After | Kept |
|---|---|---|---|
| Subcommands describe their arguments as data, so that only `command_line.cc` includes CLI11 | not measured | | Yes |
| Precompiled header (standard library, spdlog, JSON): `connection.cc` | 8.5 | 6.0 | No |
| The same: `commit.cc` | 7.6 | 7.2 | No |
| `extern template` for libstdc++'s format scanner: `connection.cc`, object text | 97 KB | 39 KB | No: it names a private type |
| clang-tidy 22 instead of 21: `status.cc` | 18.9 | 7.2 | Yes |

The guess that headers dominate was wrong: `-fsyntax-only` takes 2.1 of the 7.6 s of `commit.cc`. The rest is code
generation, partly for `std::format`, which GCC 14 instantiates in every file that uses it.

clang-tidy 21 spends two thirds of its time matching inside system headers (6.4 s with one cheap check), and no single
check takes over 9%, so dropping checks gains little. Version 22 skips those headers.

## Optimization level

One run each at a load average near 100, user CPU seconds for `commit.cc` and `connection.cc`: GCC `-O2` 6.6 and 7.1, `-O1`
5.4 and 5.7, `-Og` 4.0 and 4.5; Clang `-O2` 6.0 and 5.7. A second configuration would save 40% of a compile, but the tests
would then not run the shipped code, so there is none.

## Two environments

The product needs 2.1 GiB and the tests 0.9 more, where one environment took 3.5. The second LLVM came from an unpinned
`libclang13`. Both files install into one prefix, so that `.env/bin` has every tool.

## Overlapping the stages of CI

CI took 18.5 minutes on 32 cores for release 0.2.0, and 0.3.0 has about 560 translation units. Its stages ran one after the
other, although the integration tests mostly wait and lint (45 minutes of user CPU time) and the instrumented builds only
compute. The latter now run beside `make test`.

- They run under `SCHED_IDLE`, not `nice`: the scheduler treats a core with only such tasks as free when a test wakes up.
  They stay in the session of the tests, because with autogroups a new session would get half of the CPU time whatever its
  priority.
- Only the builds do. A test at idle priority could starve past its timeouts, so the instrumented tests run last.
- Each unit test program runs as six shards. Fourteen programs cannot use 32 cores, and the longest set the time of the stage.
