# Functions that declare the project's targets.

# Adds each directory that matches one of the glob patterns and has a CMakeLists.txt. One in its
# subdirectory for this operating system takes precedence.
function(tocsin_add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt OUTPUT_VARIABLE patterns)
  file(GLOB list_files CONFIGURE_DEPENDS ${patterns})
  tocsin_remove_foreign_sources(list_files)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    if(EXISTS ${directory}/${TOCSIN_OS}/CMakeLists.txt)
      add_subdirectory(${directory}/${TOCSIN_OS})
    elseif(NOT directory IN_LIST TOCSIN_EXCLUDED_DIRECTORIES)
      add_subdirectory(${directory})
    endif()
  endforeach()
endfunction()

add_custom_target(tocsin_generated_headers)
# Everything that a drill needs: the executables outside tests/ and benchmarks/, and the toys.
add_custom_target(programs)
add_dependencies(programs toys)

# Compiles MODULE/NAME.proto into the target; code includes "MODULE/NAME.pb.h".
function(tocsin_add_proto target proto_file)
  set(import_root ${PROJECT_SOURCE_DIR}/src)
  cmake_path(RELATIVE_PATH proto_file BASE_DIRECTORY ${import_root} OUTPUT_VARIABLE stem)
  cmake_path(REMOVE_EXTENSION stem)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
  file(MAKE_DIRECTORY ${output_directory})
  add_custom_command(OUTPUT ${outputs} DEPENDS ${proto_file}
    COMMAND protobuf::protoc --cpp_out=lite:${output_directory} -I${import_root} ${proto_file})
  string(MAKE_C_IDENTIFIER generate_${stem} generator)
  add_custom_target(${generator} DEPENDS ${outputs})
  add_dependencies(tocsin_generated_headers ${generator})
  add_dependencies(${target} ${generator})
  target_sources(${target} PRIVATE ${outputs})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf-lite)
endfunction()

# Removes from a list of files those in a directory that is named after the other operating system.
function(tocsin_remove_foreign_sources list_name)
  foreach(path IN LISTS ${list_name})
    cmake_path(ABSOLUTE_PATH path NORMALIZE)
    cmake_path(RELATIVE_PATH path OUTPUT_VARIABLE relative_path)
    if(NOT relative_path MATCHES "(^|/)${TOCSIN_OTHER_OS}/")
      list(APPEND kept_paths ${path})
    endif()
  endforeach()
  set(${list_name} ${kept_paths} PARENT_SCOPE)
endfunction()

# tocsin_add_library(NAME [SOURCES file...] [DEPENDS target...])
# Declares the static library tocsin_NAME. SOURCES defaults to every .cpp and .proto file in the
# current directory except *main.cpp. Under src/, that includes the subdirectories.
function(tocsin_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;DEPENDS")
  if(NOT argument_SOURCES)
    cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent_directory)
    if(parent_directory STREQUAL "${PROJECT_SOURCE_DIR}/src")
      file(GLOB_RECURSE argument_SOURCES CONFIGURE_DEPENDS *.cpp *.proto)
    else()
      file(GLOB argument_SOURCES CONFIGURE_DEPENDS *.cpp *.proto)
    endif()
    list(FILTER argument_SOURCES EXCLUDE REGEX "[/_]main\\.cpp$")
  endif()
  tocsin_remove_foreign_sources(argument_SOURCES)
  if(NOT argument_SOURCES)
    return()
  endif()
  add_library(tocsin_${name} STATIC)
  foreach(source IN LISTS argument_SOURCES)
    if(source MATCHES "\\.proto$")
      tocsin_add_proto(tocsin_${name} ${source})
    else()
      target_sources(tocsin_${name} PRIVATE ${source})
    endif()
  endforeach()
  target_link_libraries(tocsin_${name} PUBLIC tocsin_options ${argument_DEPENDS})
endfunction()

# For code that runs once but stays in every agent's memory.
function(tocsin_optimize_for_size target)
  if(NOT TOCSIN_SANITIZE)
    target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-Os>)
  endif()
endfunction()

# tocsin_add_executable(NAME SOURCES file... [DEPENDS target...])
# Declares the executable bin/NAME.
function(tocsin_add_executable name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;DEPENDS")
  tocsin_remove_foreign_sources(argument_SOURCES)
  if(NOT argument_SOURCES)
    return()
  endif()
  add_executable(${name} ${argument_SOURCES})
  target_link_libraries(${name} PRIVATE tocsin_options ${argument_DEPENDS})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  # The processes that run on every host contain the C++ libraries. Loading those costs each of
  # them thousands of symbol look-ups and private pages (journal/agent-cost.md). The C libraries,
  # OpenSSL among them, stay shared and receive the distribution's updates.
  if(name MATCHES "^tocsin(-guard|-screener|-supervisor|-worker)?$" AND NOT TOCSIN_SANITIZE)
    target_link_options(${name} PRIVATE -static-libstdc++ -static-libgcc)
  endif()
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  if(NOT directory MATCHES "^(tests|benchmarks)")
    add_dependencies(programs ${name})
  endif()
endfunction()

# tocsin_add_tests(NAME [DEPENDS target...])
# Builds every *_test.cpp in the current directory, and in its subdirectory for this operating
# system, into bin/NAME_tests and registers it with CTest.
function(tocsin_add_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp ${TOCSIN_OS}/*_test.cpp)
  tocsin_add_executable(${name}_tests SOURCES ${sources}
    DEPENDS ${argument_DEPENDS} tocsin_test_support GTest::gtest_main rapidcheck)
  set(timeout_seconds 600)
  if(TOCSIN_SANITIZE OR name STREQUAL sim)
    set(timeout_seconds 3000)  # A sanitized simulation takes up to 500 s beside other stages.
  endif()
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 300 PROPERTIES TIMEOUT ${timeout_seconds} ENVIRONMENT "RC_PARAMS=seed=1")
endfunction()

# Generates `include_path`, which holds the bytes of `image` as an array initializer.
function(tocsin_embed_image target image include_path)
  set(output ${PROJECT_BINARY_DIR}/generated/${include_path})
  add_custom_command(OUTPUT ${output} DEPENDS ${image} VERBATIM
    COMMAND od -An -v -td1 ${image} | sed -E "s/[0-9]+/&,/g" > ${output})
  add_custom_target(${target} DEPENDS ${output})
  add_dependencies(tocsin_generated_headers ${target})
endfunction()

# tocsin_add_kernel_program(TARGET NAME.bpf.c)
# Compiles the eBPF source and embeds it in the libbpf skeleton `NAME_bpf`. TARGET's sources include
# the skeleton as "MODULE/NAME.skel.h".
function(tocsin_add_kernel_program target source)
  find_program(CLANG_PROGRAM clang REQUIRED)
  find_program(BPFTOOL_PROGRAM bpftool PATHS /usr/sbin REQUIRED)
  pkg_check_modules(LIBBPF REQUIRED IMPORTED_TARGET GLOBAL libbpf)
  cmake_path(ABSOLUTE_PATH source)
  cmake_path(GET source STEM name)
  file(RELATIVE_PATH relative_source ${PROJECT_SOURCE_DIR}/src ${source})
  string(REGEX MATCH "^[^/]+" module ${relative_source})
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  set(skeleton ${PROJECT_BINARY_DIR}/generated/${module}/${name}.skel.h)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated/${module})
  add_custom_command(OUTPUT ${skeleton} BYPRODUCTS ${object} DEPENDS ${source} DEPFILE ${object}.d
    COMMAND ${CLANG_PROGRAM} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -D__TARGET_ARCH_x86
      -I${PROJECT_SOURCE_DIR}/src -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
      -MD -MF ${object}.d -MT ${skeleton} -c ${source} -o ${object}
    COMMAND ${BPFTOOL_PROGRAM} gen skeleton ${object} name ${name}_bpf > ${skeleton}
    # The analyzer cannot see that libbpf frees what the skeleton allocates.
    COMMAND sed -i -e "1i // NOLINTBEGIN" -e "$a // NOLINTEND" ${skeleton} VERBATIM)
  add_custom_target(generate_${name}_skeleton DEPENDS ${skeleton})
  add_dependencies(tocsin_generated_headers generate_${name}_skeleton)
  add_dependencies(${target} generate_${name}_skeleton)
  target_link_libraries(${target} PUBLIC PkgConfig::LIBBPF)
endfunction()
