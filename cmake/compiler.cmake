# Language level, warnings, hardening and sanitizers. The flags belong to the `tocsin_options`
# target, so that toy services and test fixtures can choose their own.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Assertions stay enabled in every build type.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_C_FLAGS_RELEASE "-O2")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # Relative paths in the cache keys let all checkouts share their objects.
  set(CMAKE_CXX_COMPILER_LAUNCHER
    env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE_PROGRAM})
endif()

add_library(tocsin_options INTERFACE)
target_include_directories(tocsin_options INTERFACE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
target_include_directories(tocsin_options SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_compile_definitions(tocsin_options INTERFACE TOCSIN_VERSION="${PROJECT_VERSION}"
  ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED _GLIBCXX_ASSERTIONS
  # Asio 1.22 otherwise chooses its allocator by include order, so translation units disagree.
  ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_compile_options(tocsin_options INTERFACE -Wall -Wextra -Werror
  -Wno-missing-field-initializers -fstack-protector-strong -ffunction-sections -fdata-sections
  # GCC 12 reports false positives inside std::string (GCC bug 105329).
  $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(WIN32)
  set(TOCSIN_OS windows)
  set(TOCSIN_OTHER_OS linux)
  target_compile_definitions(tocsin_options INTERFACE _WIN32_WINNT=0x0A00 NTDDI_VERSION=0x0A000006
    WIN32_LEAN_AND_MEAN NOGDI)
  target_compile_options(tocsin_options INTERFACE -g0 -Wa,-mbig-obj)
  target_link_options(tocsin_options INTERFACE -fstack-protector-strong
    LINKER:--gc-sections,--dynamicbase,--high-entropy-va,--nxcompat,--stack,8388608)
else()
  set(TOCSIN_OS linux)
  set(TOCSIN_OTHER_OS windows)
  target_link_options(tocsin_options INTERFACE LINKER:--as-needed,--gc-sections,-z,relro,-z,now)
  find_program(MOLD_PROGRAM mold)
endif()
if(MOLD_PROGRAM)
  target_link_options(tocsin_options INTERFACE -fuse-ld=mold)
endif()

set(TOCSIN_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")
if(TOCSIN_SANITIZE)
  target_compile_options(tocsin_options INTERFACE -fsanitize=${TOCSIN_SANITIZE}
    -fno-sanitize-recover=all -fno-omit-frame-pointer
    $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized -Wno-tsan>)
  target_link_options(tocsin_options INTERFACE -fsanitize=${TOCSIN_SANITIZE})
else()
  target_compile_definitions(tocsin_options INTERFACE $<$<CONFIG:Release>:_FORTIFY_SOURCE=2>)
endif()
