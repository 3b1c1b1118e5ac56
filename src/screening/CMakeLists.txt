tocsin_add_library(screening_protocol SOURCES screening.proto)
add_subdirectory(policy)
# The agent's side.
tocsin_add_library(screening SOURCES screener_launcher.cpp ${TOCSIN_OS}/standby_support.cpp
  DEPENDS tocsin_resources tocsin_sandbox tocsin_screening_protocol)
# The screener's side.
file(GLOB system_sources CONFIGURE_DEPENDS ${TOCSIN_OS}/*.cpp)
list(FILTER system_sources EXCLUDE REGEX "/(main|standby_support)\\.cpp$")
tocsin_add_library(screener
  SOURCES ${system_sources} replica_round.cpp screened_session.cpp screener.cpp screener_setup.cpp
  DEPENDS tocsin_binding tocsin_execution_filter_${TOCSIN_OS} tocsin_resources tocsin_sandbox
    tocsin_screening_protocol)
tocsin_add_executable(tocsin-screener SOURCES ${TOCSIN_OS}/main.cpp DEPENDS tocsin_screener)
if(WIN32)
  return()
endif()

# It runs inside replicas, so the project's options and sanitizers do not apply.
set(allocator_source ${CMAKE_CURRENT_SOURCE_DIR}/linux/allocator/exact_allocator.cpp)
set(allocator_image ${CMAKE_CURRENT_BINARY_DIR}/exact_allocator.so)
find_program(RUNTIME_COMPILER g++ REQUIRED)
add_custom_command(OUTPUT ${allocator_image} DEPENDS ${allocator_source}
  COMMAND ${RUNTIME_COMPILER} -std=c++20 -Wall -Wextra -Werror -O2 -fpic -fno-builtin -fno-plt
    -fno-exceptions -fno-stack-protector ${allocator_source} -shared -nostdlib -s
    -o ${allocator_image})
tocsin_embed_image(generate_allocator_image ${allocator_image} screening/exact_allocator.inc)
add_dependencies(tocsin_screener generate_allocator_image)
