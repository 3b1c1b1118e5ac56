tocsin_add_library(execution_filter SOURCES execution_filter.cpp execution_filter.proto
  DEPENDS tocsin_call_policy tocsin_common)
if(WIN32)
  file(GLOB windows_sources CONFIGURE_DEPENDS windows/*.cpp)
  tocsin_add_library(execution_filter_windows SOURCES ${windows_sources}
    DEPENDS tocsin_call_policy tocsin_execution_filter tocsin_sandbox)
  return()
endif()

# The code that runs inside a service. The project's options and sanitizers do not apply to it.
file(GLOB runtime_sources CONFIGURE_DEPENDS linux/runtime/*.cpp)
set(runtime_script ${CMAKE_CURRENT_SOURCE_DIR}/linux/runtime/runtime.ld)
set(runtime_flags -O2 -flto -fpie -fvisibility=hidden -fno-builtin -fno-exceptions
  -fno-asynchronous-unwind-tables -fno-stack-protector -fno-jump-tables -fcf-protection=none
  -mgeneral-regs-only -ffixed-r15 -U_FORTIFY_SOURCE)
set(runtime_image ${CMAKE_CURRENT_BINARY_DIR}/runtime.bin)
find_program(RUNTIME_COMPILER g++ REQUIRED)  # Clang cannot reserve a register on x86-64.
add_custom_command(OUTPUT ${runtime_image}
  DEPENDS ${runtime_sources} ${runtime_script} linux/runtime/interface.h linux/runtime/support.h
    ${PROJECT_SOURCE_DIR}/src/sandbox/linux/binary/allocator_layout.h
  COMMAND ${RUNTIME_COMPILER} -std=c++20 -Wall -Wextra -Werror -Wno-missing-field-initializers
    ${runtime_flags} -I${PROJECT_SOURCE_DIR}/src ${runtime_sources} -nostdlib -static -fuse-ld=bfd
    -Wl,--build-id=none,-T,${runtime_script} -o ${runtime_image})
tocsin_embed_image(generate_runtime_image ${runtime_image} execution_filter/runtime_image.inc)

file(GLOB_RECURSE linux_sources CONFIGURE_DEPENDS linux/*.cpp)
list(REMOVE_ITEM linux_sources ${runtime_sources})
tocsin_add_library(execution_filter_linux SOURCES ${linux_sources}
  DEPENDS tocsin_call_policy tocsin_effects tocsin_execution_filter tocsin_sandbox)
add_dependencies(tocsin_execution_filter_linux generate_runtime_image)
