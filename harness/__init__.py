"""Local clusters, fault proxies and disks for the tests, the history checker and the benchmarks."""
