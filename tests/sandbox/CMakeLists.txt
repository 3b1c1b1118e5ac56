# The fixture service is never sanitized, and has Debian's hardening checks.
foreach(target fixture_service fixture_service_static)
  add_executable(${target} fixtures/service.c fixtures/commands.c)
  target_compile_options(${target} PRIVATE -O2 -Wall -Wextra -Werror -fstack-protector-strong
    -D_FORTIFY_SOURCE=2 -D_GNU_SOURCE)
  target_link_options(${target} PRIVATE -s)
endforeach()
target_compile_definitions(fixture_service_static PRIVATE IS_STATIC)
target_link_options(fixture_service_static PRIVATE -static)

add_library(fixture_service_paths INTERFACE)
add_dependencies(fixture_service_paths fixture_service fixture_service_static)
target_compile_definitions(fixture_service_paths INTERFACE
  FIXTURE_SERVICE="$<TARGET_FILE:fixture_service>"
  STATIC_FIXTURE_SERVICE="$<TARGET_FILE:fixture_service_static>")

tocsin_add_tests(sandbox DEPENDS tocsin_sandbox fixture_service_paths)
