# A second set of services, written without knowledge of the agent. It measures the agent on
# programs that it was not tuned on: see journal/held-out-services.md.

pkg_check_modules(TOY_JSONCPP REQUIRED IMPORTED_TARGET jsoncpp)

tocsin_add_toy_builds(reefersd SOURCES reefers/main.cpp LIBRARIES civetweb PkgConfig::TOY_JSONCPP)
tocsin_add_toy_builds(metersd SOURCES meters/main.c LIBRARIES lzma)
tocsin_add_toy_builds(archivesd SOURCES archives/main.c)
tocsin_add_toy_builds(lockersd SOURCES lockers/main.cpp LIBRARIES expat sodium sqlite3)
tocsin_add_toy_builds(invoicesd SOURCES invoices/main.cpp
  LIBRARIES gnutls sodium z PkgConfig::TOY_JSONCPP)

file(COPY archives/data/ DESTINATION ${TOY_OUTPUT_DIRECTORY}/archives-data)
