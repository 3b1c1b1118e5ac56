# Windows builds of the toys. The project's own options do not apply here.
add_custom_target(toys)

# posix_shim.h stands in for these headers.
foreach(name IN ITEMS arpa/inet netinet/in netinet/tcp poll sys/epoll sys/mman sys/socket sys/wait)
  file(CONFIGURE OUTPUT include/${name}.h CONTENT "")
endforeach()

# tocsin_add_windows_toy(NAME SOURCES files... FLAGS compiler-and-linker-flags...)
# Builds bin/toys/NAME.exe and NAME-patched.exe. The sources are relative to toys/.
function(tocsin_add_windows_toy name)
  cmake_parse_arguments(PARSE_ARGV 1 toy "" "" "SOURCES;FLAGS")
  list(APPEND toy_SOURCES common/marker.c common/toy.c windows/posix_shim.c)
  list(TRANSFORM toy_SOURCES PREPEND ../)
  foreach(target IN ITEMS ${name} ${name}-patched)
    add_executable(${target} ${toy_SOURCES})
    target_include_directories(${target} PRIVATE .. ${CMAKE_CURRENT_BINARY_DIR}/include)
    target_compile_options(${target} PRIVATE -std=gnu17 -include windows/posix_shim.h
      -Wno-incompatible-pointer-types ${toy_FLAGS})
    target_link_options(${target} PRIVATE -s -pthread -Wl,--no-insert-timestamp ${toy_FLAGS})
    target_link_libraries(${target} PRIVATE ws2_32)
    set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin/toys)
    add_dependencies(toys ${target})
  endforeach()
  target_compile_definitions(${name}-patched PRIVATE TOY_PATCHED=1)
endfunction()

# One trigger must fit both systems. Without callee-saved registers the return address has the same
# offset as on Linux. The marker function comes first in the code, which starts at 0x10000000.
set(freight_flags -O2 -DFREIGHT_MARKER_SECTION=".init"
  -Wl,--image-base=0x0fff0000,--section-alignment=0x10000,--disable-dynamicbase)
tocsin_add_windows_toy(freightd SOURCES freight/main.c freight/requests.c FLAGS ${freight_flags})
tocsin_add_windows_toy(service-freightd
  SOURCES freight/main.c freight/requests.c windows/service_main.c
  FLAGS ${freight_flags} -Dmain=run_toy)
set(saved_registers rbx rbp rsi rdi r12 r13 r14 r15)
list(TRANSFORM saved_registers PREPEND -ffixed-)
set_source_files_properties(../freight/requests.c PROPERTIES COMPILE_OPTIONS "${saved_registers}")
tocsin_add_windows_toy(telemetryd SOURCES telemetry/main.c FLAGS -O1)
