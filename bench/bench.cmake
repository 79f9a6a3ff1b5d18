# Rooflines for `make bench`.
add_executable(discard_fs bench/discard_fs.cc)
target_link_libraries(discard_fs PRIVATE PkgConfig::fuse3 Threads::Threads)
add_executable(core_rates bench/core_rates.cc src/workload/data_generator.cc)
target_link_libraries(core_rates PRIVATE sparsefs_base)

# Measurements of single modules for the journal. GoogleTest supplies the fixtures and the selection.
file(GLOB micro_benchmark_sources CONFIGURE_DEPENDS bench/micro/*.cc)
add_executable(micro_benchmarks ${micro_benchmark_sources})
target_link_libraries(micro_benchmarks PRIVATE sparsefs_maintenance test_support GTest::gtest_main)
