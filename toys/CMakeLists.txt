# Toy services with planted bugs. Their flags are part of each test case, so the project's own
# options (build type, sanitizers, hardening) do not apply here.

set(TOY_ROOT ${CMAKE_CURRENT_SOURCE_DIR})
set(TOY_UNPROTECTED_FLAGS -fno-stack-protector -U_FORTIFY_SOURCE -fcf-protection=none)
# Debian 12's dpkg-buildflags with hardening=+all.
set(TOY_HARDENED_FLAGS -fstack-protector-strong -D_FORTIFY_SOURCE=2 -Wformat
    -Werror=format-security -fPIE -pie -Wl,-z,relro -Wl,-z,now)

add_custom_target(toys)

# tocsin_add_toy(NAME SOURCES files... FLAGS compiler-and-linker-flags...)
# Builds the stripped executable bin/toys/NAME.
function(tocsin_add_toy name)
  cmake_parse_arguments(PARSE_ARGV 1 toy "" "" "SOURCES;FLAGS")
  set(compile_flags ${toy_FLAGS})
  list(FILTER compile_flags EXCLUDE REGEX "^(-Wl,|-pie$|-no-pie$|-static)")
  add_executable(${name} ${toy_SOURCES} ${TOY_ROOT}/common/toy.c)
  target_include_directories(${name} PRIVATE ${TOY_ROOT})
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  target_compile_options(${name} PRIVATE -std=gnu17 -Wall -Wextra ${compile_flags})
  target_link_options(${name} PRIVATE -s -pthread ${toy_FLAGS})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin/toys)
  add_dependencies(toys ${name})
endfunction()

file(GLOB toy_lists CONFIGURE_DEPENDS ${TOY_ROOT}/*/CMakeLists.txt)
foreach(toy_list IN LISTS toy_lists)
  get_filename_component(toy_directory ${toy_list} DIRECTORY)
  add_subdirectory(${toy_directory})
endforeach()
