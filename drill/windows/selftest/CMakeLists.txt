file(GLOB sources CONFIGURE_DEPENDS *.cpp)
tocsin_add_executable(tocsin-selftest SOURCES ${sources}
  DEPENDS tocsin_config tocsin_control tocsin_sandbox tocsin_transport)

add_executable(selftest-service toy_service.c)
add_library(selftest-plugin SHARED toy_plugin.c)
foreach(target IN ITEMS selftest-service selftest-plugin)
  target_compile_options(${target} PRIVATE -O1 -Wall -Wextra)
  target_link_options(${target} PRIVATE -s)
  target_link_libraries(${target} PRIVATE ws2_32)
  set_target_properties(${target} PROPERTIES
    PREFIX "" RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/toys)
  add_dependencies(tocsin-selftest ${target})
endforeach()
