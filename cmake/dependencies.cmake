# Libraries that several modules use. A module finds its other libraries in its own CMakeLists.txt.

find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
set(Protobuf_USE_STATIC_LIBS ON)
# An existing build directory may have cached the shared libraries.
foreach(name IN ITEMS LIBRARY_RELEASE LIBRARY_DEBUG LITE_LIBRARY_RELEASE LITE_LIBRARY_DEBUG)
  unset(Protobuf_${name} CACHE)
endforeach()
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(TOMLPLUSPLUS REQUIRED tomlplusplus)
