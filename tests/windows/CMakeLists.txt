add_executable(fixture-service fixture_service.c)
target_compile_options(fixture-service PRIVATE -O2 -Wall -Wextra -fstack-protector-explicit)
target_link_options(fixture-service PRIVATE -s -fstack-protector)
target_link_libraries(fixture-service PRIVATE ws2_32)
set_target_properties(fixture-service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/bin/fixtures/dépôt 東")

set(pattern_directory ${PROJECT_BINARY_DIR}/bin/fixtures/patterns)
add_executable(pattern-service pattern_service.c)
add_executable(non-ascii-service pattern_service.c)
add_executable(address-service address_service.c)
add_executable(depot-service depot_service.c)
target_link_libraries(depot-service PRIVATE ${OPENSSL_SSL_LIBRARY} ${OPENSSL_CRYPTO_LIBRARY} crypt32)
add_library(lazy-plugin SHARED fixture_plugin.c)
add_library(scanned-plugin SHARED fixture_plugin.c)
foreach(target IN ITEMS pattern-service non-ascii-service address-service depot-service
    lazy-plugin scanned-plugin)
  target_compile_options(${target} PRIVATE -O2 -Wall -Wextra)
  target_link_options(${target} PRIVATE -s)
  target_link_libraries(${target} PRIVATE ws2_32)
  set_target_properties(${target} PROPERTIES PREFIX "" RUNTIME_OUTPUT_DIRECTORY ${pattern_directory})
endforeach()
set_target_properties(non-ascii-service PROPERTIES OUTPUT_NAME "modèle 東")
set_target_properties(scanned-plugin PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${pattern_directory}/plugins)

add_executable(managed-service managed_service.c fixture_service.c)
target_compile_options(managed-service PRIVATE -O2 -Wall -Wextra -Dmain=run_fixture)
target_link_options(managed-service PRIVATE -s)
target_link_libraries(managed-service PRIVATE ws2_32)
set_target_properties(managed-service PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}/bin/fixtures/managed service")
