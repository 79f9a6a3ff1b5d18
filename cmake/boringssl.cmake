# BoringSSL encrypts a record straight from the caller's buffer, where OpenSSL first copies it. It is linked statically
# with hidden symbols, so libcurl and the AWS SDK still use OpenSSL in the same process.
include(FetchContent)
FetchContent_Declare(boringssl
  GIT_REPOSITORY https://github.com/google/boringssl.git
  GIT_TAG 698c3e8957d90731def1633e5ffe3445385e04d4
  EXCLUDE_FROM_ALL)
block(PROPAGATE boringssl_SOURCE_DIR)
  set(BUILD_TESTING OFF)
  set(CMAKE_CXX_STANDARD 17)
  string(APPEND CMAKE_CXX_FLAGS " -DNDEBUG -w")
  FetchContent_MakeAvailable(boringssl)
endblock()
# Without --whole-archive, a symbol resolves to the AWS SDK's libcrypto.so if that is earlier on the command line.
target_link_options(ssl INTERFACE LINKER:--exclude-libs,libssl.a:libcrypto.a
  "LINKER:--whole-archive,$<TARGET_FILE:ssl>,$<TARGET_FILE:crypto>,--no-whole-archive")
