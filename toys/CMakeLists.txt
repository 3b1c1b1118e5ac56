# Toy services with planted bugs. Their flags are part of each test case, so the project's own
# options (build type, sanitizers, hardening) do not apply here.

set(TOY_ROOT ${CMAKE_CURRENT_SOURCE_DIR})
set(TOY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin/toys)
set(TOY_UNPROTECTED_FLAGS -fno-stack-protector -U_FORTIFY_SOURCE -fcf-protection=none)
# Debian 12's dpkg-buildflags with hardening=+all.
set(TOY_HARDENED_FLAGS -fstack-protector-strong -D_FORTIFY_SOURCE=2 -Wformat
    -Werror=format-security -fPIE -pie -Wl,-z,relro -Wl,-z,now)

add_custom_target(toys)

# The drill imports the traffic modules from here.
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/python)
file(CREATE_LINK ${TOY_ROOT} ${CMAKE_BINARY_DIR}/python/toys SYMBOLIC)

# tocsin_add_toy(NAME [MODULE] SOURCES files... FLAGS compiler-and-linker-flags... [LIBRARIES ...])
# Builds the stripped executable bin/toys/NAME, or with MODULE the library bin/toys/NAME.so.
function(tocsin_add_toy name)
  cmake_parse_arguments(PARSE_ARGV 1 toy "MODULE" "" "SOURCES;FLAGS;LIBRARIES")
  set(compile_flags ${toy_FLAGS})
  list(FILTER compile_flags EXCLUDE REGEX "^(-Wl,|-pie$|-no-pie$|-static)")
  list(APPEND toy_SOURCES ${TOY_ROOT}/common/toy.c ${TOY_ROOT}/common/marker.c)
  if(toy_MODULE)
    list(REMOVE_ITEM compile_flags -fPIE)
    list(REMOVE_ITEM toy_FLAGS -fPIE -pie)
    add_library(${name} MODULE ${toy_SOURCES})
  else()
    add_executable(${name} ${toy_SOURCES})
  endif()
  target_include_directories(${name} PRIVATE ${TOY_ROOT})
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  target_compile_options(${name} PRIVATE $<$<COMPILE_LANGUAGE:C>:-std=gnu17> -Wall -Wextra
    ${compile_flags})
  target_link_options(${name} PRIVATE -s -pthread ${toy_FLAGS})
  target_link_libraries(${name} PRIVATE ${toy_LIBRARIES})
  set_target_properties(${name} PROPERTIES PREFIX ""
    RUNTIME_OUTPUT_DIRECTORY ${TOY_OUTPUT_DIRECTORY} LIBRARY_OUTPUT_DIRECTORY ${TOY_OUTPUT_DIRECTORY})
  add_dependencies(toys ${name})
endfunction()

set(TOY_O3_FLAGS -O3 CACHE STRING "Flags of the toys' -o3 builds, such as -O3;-march=x86-64-v4")

# tocsin_add_toy_builds(NAME arguments-of-tocsin_add_toy...)
# Builds NAME (-O2), NAME-o3, NAME-hardened and NAME-patched.
function(tocsin_add_toy_builds name)
  set(plain_flags ${TOY_UNPROTECTED_FLAGS} -fPIE -pie)
  tocsin_add_toy(${name} ${ARGN} FLAGS -O2 ${plain_flags})
  tocsin_add_toy(${name}-o3 ${ARGN} FLAGS ${TOY_O3_FLAGS} ${plain_flags})
  tocsin_add_toy(${name}-hardened ${ARGN} FLAGS -O2 ${TOY_HARDENED_FLAGS})
  tocsin_add_toy(${name}-patched ${ARGN} FLAGS -O1 ${plain_flags} -DTOY_PATCHED=1)
endfunction()

tocsin_add_subdirectories(*)
