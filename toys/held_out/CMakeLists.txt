# Services that were written without knowledge of the agent. They measure it on programs that it
# was not tuned on.

set(json_libraries http_parser z)
tocsin_add_toy_builds(shipmentsd SOURCES shipments/main.cpp LIBRARIES ${json_libraries} fmt)
tocsin_add_toy_builds(payrolld SOURCES payroll/main.cpp LIBRARIES ${json_libraries} OpenSSL::SSL)
tocsin_add_toy_builds(tachographsd SOURCES tachographs/main.c LIBRARIES bz2)
tocsin_add_toy_builds(permitsd SOURCES permits/main.c ${TOY_ROOT}/services/line_server.c
  LIBRARIES mbedtls mbedx509 mbedcrypto)
tocsin_add_toy_builds(demurraged SOURCES demurrage/main.c ${TOY_ROOT}/services/line_server.c)

file(COPY demurrage/data/ DESTINATION ${TOY_OUTPUT_DIRECTORY}/demurrage-data)
