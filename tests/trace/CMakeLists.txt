# The fixture is built with several compiler settings, and never with the project's options.
function(add_trace_fixture name)
  add_executable(${name} fixture_service.c fixture_routines.c)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  target_compile_options(${name} PRIVATE -Wall -Wextra -fno-stack-protector -U_FORTIFY_SOURCE ${ARGN})
  target_link_options(${name} PRIVATE -s -pthread ${ARGN})
  add_dependencies(trace_tests ${name})
endfunction()

tocsin_add_tests(trace DEPENDS tocsin_trace)
target_compile_definitions(trace_tests PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}"
  NGINX_CONFIGURATION="${CMAKE_CURRENT_SOURCE_DIR}/nginx.conf")

add_trace_fixture(trace_fixture -O2)
add_trace_fixture(trace_fixture_unoptimised -O0 -fno-pie -no-pie)
add_trace_fixture(trace_fixture_static -O3 -static)
add_trace_fixture(trace_fixture_avx2 -O3 -march=x86-64-v3)
add_trace_fixture(trace_fixture_avx512 -O3 -march=x86-64-v4 -mprefer-vector-width=512)
add_trace_fixture(trace_fixture_hardened -O2 -fstack-protector-strong -D_FORTIFY_SOURCE=2)

add_executable(stateful_fixture stateful_service.c)
target_compile_definitions(stateful_fixture PRIVATE _GNU_SOURCE)
target_link_options(stateful_fixture PRIVATE -pthread)
add_dependencies(trace_tests stateful_fixture)
