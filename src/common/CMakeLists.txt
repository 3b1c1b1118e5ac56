# common and platform use each other; CMake permits cycles between static libraries.
tocsin_add_library(common
  DEPENDS tocsin_platform fmt::fmt spdlog::spdlog tl::expected OpenSSL::Crypto Threads::Threads
    nlohmann_json::nlohmann_json)
