# Debian 12 ships llhttp as C sources.
find_path(LLHTTP_SOURCE_DIRECTORY llhttp.c PATH_SUFFIXES share/llhttp REQUIRED
  NO_CMAKE_FIND_ROOT_PATH)
find_path(LLHTTP_INCLUDE_DIRECTORY llhttp.h PATH_SUFFIXES share/include/llhttp REQUIRED
  NO_CMAKE_FIND_ROOT_PATH)
file(GLOB llhttp_sources ${LLHTTP_SOURCE_DIRECTORY}/*.c)
add_library(llhttp STATIC ${llhttp_sources})
target_include_directories(llhttp SYSTEM PUBLIC ${LLHTTP_INCLUDE_DIRECTORY})

tocsin_add_library(guard
  DEPENDS tocsin_binding tocsin_screening_policy tocsin_screening_protocol tocsin_platform tocsin_tls tocsin_filter llhttp
    $<$<PLATFORM_ID:Linux>:mnl> $<$<PLATFORM_ID:Linux>:netfilter_queue>)
tocsin_add_executable(tocsin-guard SOURCES main.cpp DEPENDS tocsin_guard)
