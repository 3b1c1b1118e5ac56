# Toy services on third-party libraries, covering each kind of service that Tocsin protects.

pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(LIBEVENT REQUIRED IMPORTED_TARGET libevent)
pkg_check_modules(TOY_JSONCPP REQUIRED IMPORTED_TARGET jsoncpp)
set(LINE_SERVER ${CMAKE_CURRENT_SOURCE_DIR}/line_server.c)

set(tls_files ${TOY_OUTPUT_DIRECTORY}/tls-certificate.pem ${TOY_OUTPUT_DIRECTORY}/tls-key.pem)
file(MAKE_DIRECTORY ${TOY_OUTPUT_DIRECTORY})
add_custom_command(OUTPUT ${tls_files} WORKING_DIRECTORY ${TOY_OUTPUT_DIRECTORY}
  COMMAND openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650
    -subj /CN=depot.test -keyout tls-key.pem -out tls-certificate.pem)
add_custom_target(toy-certificate ALL DEPENDS ${tls_files})
add_dependencies(toys toy-certificate)

tocsin_add_subdirectories(*)
