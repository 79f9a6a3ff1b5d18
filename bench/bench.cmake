# Rooflines for `make bench`.
add_library(roofline STATIC bench/roofline/fragment_channel.cc bench/roofline/minimal_fs.cc
  src/fuse/write_poller.cc src/fuse/write_receiver.cc src/fuse/writeback_tracker.cc)
target_link_libraries(roofline PUBLIC sparsefs_net PkgConfig::fuse3)
foreach(name discard_fs pipeline_fs pipeline_sink)
  add_executable(${name} bench/roofline/${name}.cc)
  target_link_libraries(${name} PRIVATE roofline)
endforeach()
add_executable(compaction_simulator bench/compaction_simulator.cc)
add_executable(core_rates bench/core_rates.cc src/workload/data_generator.cc)
target_link_libraries(core_rates PRIVATE sparsefs_base)
add_executable(emulated_hosts bench/emulated_hosts.cc)
target_link_libraries(emulated_hosts PRIVATE sparsefs_config)

# Measurements of single modules for the journal. GoogleTest supplies the fixtures and the selection.
file(GLOB micro_benchmark_sources CONFIGURE_DEPENDS bench/micro/*.cc)
add_executable(micro_benchmarks ${micro_benchmark_sources})
target_link_libraries(micro_benchmarks PRIVATE sparsefs_maintenance test_support GTest::gtest_main)
