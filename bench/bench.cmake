# Rooflines for `make bench`.
add_executable(discard_fs bench/discard_fs.cc)
target_link_libraries(discard_fs PRIVATE PkgConfig::fuse3 Threads::Threads)
add_executable(core_rates bench/core_rates.cc src/workload/file_model.cc)
target_link_libraries(core_rates PRIVATE sparsefs_base)
