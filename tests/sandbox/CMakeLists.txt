# The fixture service is never sanitized, and has Debian's hardening checks.
foreach(target fixture_service fixture_service_static)
  add_executable(${target} fixtures/service.c fixtures/commands.c)
  target_compile_options(${target} PRIVATE -O2 -Wall -Wextra -Werror -fstack-protector-strong
    -D_FORTIFY_SOURCE=2 -D_GNU_SOURCE)
  target_link_options(${target} PRIVATE -s)
  set_target_properties(${target} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/sandbox-fixtures)
endforeach()
target_compile_definitions(fixture_service_static PRIVATE IS_STATIC)
target_link_options(fixture_service_static PRIVATE -static)

tocsin_add_tests(sandbox DEPENDS tocsin_sandbox)
add_dependencies(sandbox_tests fixture_service fixture_service_static)

# Repeats a suite without privileges when CTest runs as root.
function(tocsin_add_unprivileged_run name)
  add_test(NAME ${name}.passes_as_unprivileged_user
    COMMAND ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/run_unprivileged.sh $<TARGET_FILE:${name}_tests> ${ARGN})
  set_tests_properties(${name}.passes_as_unprivileged_user PROPERTIES SKIP_RETURN_CODE 77
    ENVIRONMENT "RC_PARAMS=seed=1")
endfunction()
tocsin_add_unprivileged_run(sandbox)
