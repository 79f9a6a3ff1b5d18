find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

# Fakes and fixtures. A test links only the objects that it uses.
file(GLOB test_support_sources CONFIGURE_DEPENDS tests/support/*.cc)
add_library(test_support STATIC ${test_support_sources})
add_library(logger_initializer OBJECT tests/initialize_logger.cc)
target_link_libraries(logger_initializer PRIVATE spdlog::spdlog)
target_sources(test_support INTERFACE $<TARGET_OBJECTS:logger_initializer>)
target_include_directories(test_support PUBLIC tests tests/unit)
target_link_libraries(test_support PUBLIC sparsefs_metadata_server GTest::gtest)

# Runs the tests of NAME_test in several processes, so that ctest can use many cores.
function(add_sharded_test name)
  set(shard_count 6)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}/${index} COMMAND ${name}_test)
    set_property(TEST ${name}/${index} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
  endforeach()
endfunction()

# One program for each directory of tests/unit, which has the name of its module.
file(GLOB test_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true tests/unit/*)
foreach(directory ${test_directories})
  cmake_path(GET directory FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${name}_test ${sources})
    target_link_libraries(${name}_test PRIVATE sparsefs_${name} test_support GTest::gtest_main rapidcheck)
    add_sharded_test(${name})
  endif()
endforeach()

set_source_files_properties(tests/unit/fuse/mount_state_test.cc PROPERTIES
  COMPILE_DEFINITIONS SPARSEFS_LAYOUT_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/unit/fuse/mount_state_layouts")

# The model test spans several modules.
file(GLOB model_sources CONFIGURE_DEPENDS tests/model/*.cc)
add_executable(model_test ${model_sources} tests/unit/vfs/simulated_host.cc)
target_link_libraries(model_test PRIVATE sparsefs_vfs sparsefs_maintenance test_support GTest::gtest_main)
add_test(NAME model COMMAND model_test)

# The fleet simulator: a program for full-size runs, and a test with short ones.
file(GLOB simulator_sources CONFIGURE_DEPENDS tests/simulator/*.cc)
list(FILTER simulator_sources EXCLUDE REGEX "/(main|simulator_test)\\.cc$")
add_library(simulator STATIC ${simulator_sources})
target_include_directories(simulator PUBLIC tests)
target_link_libraries(simulator PUBLIC sparsefs_overlay sparsefs_store_server)
add_executable(fleet_simulator tests/simulator/main.cc)
target_link_libraries(fleet_simulator PRIVATE simulator)
add_executable(simulator_test tests/simulator/simulator_test.cc)
target_link_libraries(simulator_test PRIVATE simulator GTest::gtest_main)
add_sharded_test(simulator)

# Every build compiles the fuzz targets; only `make fuzz`, which uses Clang, links them.
add_library(parser_fuzzer_object OBJECT tests/fuzz/parser_fuzzer.cc)
target_link_libraries(parser_fuzzer_object PUBLIC sparsefs_cache sparsefs_maintenance sparsefs_store_server
  sparsefs_metadata_server sparsefs_vfs test_support)
add_library(codec_fuzzer_object OBJECT tests/fuzz/codec_fuzzer.cc)
target_link_libraries(codec_fuzzer_object PUBLIC sparsefs_format)
add_library(tls_fuzzer_object OBJECT tests/fuzz/tls_fuzzer.cc)
target_link_libraries(tls_fuzzer_object PUBLIC sparsefs_net)
target_include_directories(tls_fuzzer_object PRIVATE tests/unit)
if(SPARSEFS_SANITIZE MATCHES fuzzer)
  foreach(name parser_fuzzer codec_fuzzer tls_fuzzer)
    add_executable(${name})
    target_link_libraries(${name} PRIVATE ${name}_object -fsanitize=fuzzer)
  endforeach()
endif()
