# The library that runs inside a JVM, Python or Node. The project's options and sanitizers do not
# apply to it, and it needs only the C library.
find_program(JAVAC_PROGRAM javac REQUIRED)
file(REAL_PATH ${JAVAC_PROGRAM} compiler_path)
cmake_path(GET compiler_path PARENT_PATH compiler_directory)
set(effects_directory ${PROJECT_SOURCE_DIR}/src/effects)

file(GLOB sources CONFIGURE_DEPENDS ${effects_directory}/*/linux/library/*.cpp)
list(FILTER sources EXCLUDE REGEX "/entry\\.cpp$")
add_library(tocsin_hook_code STATIC ${sources} ${effects_directory}/class_loading/canary_class.cpp)
target_include_directories(tocsin_hook_code PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_include_directories(tocsin_hook_code SYSTEM PUBLIC ${compiler_directory}/../include
  ${compiler_directory}/../include/linux)
add_library(tocsin-runtime-hooks MODULE entry.cpp)
foreach(target tocsin_hook_code tocsin-runtime-hooks)
  target_compile_options(${target} PRIVATE -Os -g0 -fPIC -Wall -Wextra -Werror
    -Wno-missing-field-initializers -fvisibility=hidden -fvisibility-inlines-hidden -fstack-protector-strong -ffunction-sections
    -fdata-sections $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
endforeach()
target_link_libraries(tocsin-runtime-hooks PRIVATE tocsin_hook_code)
target_link_options(tocsin-runtime-hooks PRIVATE -s -static-libstdc++ -static-libgcc
  LINKER:--as-needed,--gc-sections,--exclude-libs,ALL,-z,relro,-z,now,-z,defs,-z,nodelete)
tocsin_embed_image(generate_hook_library_image ${CMAKE_CURRENT_BINARY_DIR}/libtocsin-runtime-hooks.so
  effects/hook_library.inc)
add_dependencies(generate_hook_library_image tocsin-runtime-hooks)
