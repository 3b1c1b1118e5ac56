# The Windows build: its directories, and its counterpart of dependencies.cmake.

set(TOCSIN_EXCLUDED_DIRECTORIES benchmarks sim
  tests/derivation
  tests/detector tests/drill tests/execution_filter tests/fuzz tests/limits tests/overlay
  tests/pcap tests/promises tests/sandbox tests/sim tests/supervisor tests/trace tests/trickle tests/verifier
  tests/wall_clock tests/worker)
list(TRANSFORM TOCSIN_EXCLUDED_DIRECTORIES PREPEND ${PROJECT_SOURCE_DIR}/)

find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)

foreach(name IN ITEMS CLI11::CLI11 nlohmann_json::nlohmann_json protobuf::libprotobuf-lite
    spdlog::spdlog tl::expected)
  add_library(${name} INTERFACE IMPORTED)
endforeach()
target_link_libraries(protobuf::libprotobuf-lite INTERFACE protobuf-lite)
target_compile_definitions(spdlog::spdlog INTERFACE SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
target_compile_definitions(tocsin_options
  INTERFACE SODIUM_STATIC TOML_HEADER_ONLY=0 UTF8PROC_STATIC ZYCORE_STATIC_BUILD ZYDIS_STATIC_BUILD)

find_program(PROTOC_PROGRAM protoc REQUIRED)
add_executable(protobuf::protoc IMPORTED)
set_target_properties(protobuf::protoc PROPERTIES IMPORTED_LOCATION ${PROTOC_PROGRAM})

string(APPEND CMAKE_CXX_STANDARD_LIBRARIES " -lbcrypt -lcrypt32 -lmswsock -lws2_32")
