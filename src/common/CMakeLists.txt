tocsin_add_library(common
  DEPENDS tl::expected OpenSSL::Crypto Threads::Threads nlohmann_json::nlohmann_json)
# The settings of spdlog and fmt without their shared libraries; see *_implementation.cpp.
target_compile_definitions(tocsin_common
  PUBLIC $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
