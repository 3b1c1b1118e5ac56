tocsin_add_library(config DEPENDS tocsin_alert tocsin_guard tocsin_roster tocsin_tls)
target_compile_options(tocsin_config PUBLIC ${TOMLPLUSPLUS_CFLAGS_OTHER})
tocsin_optimize_for_size(tocsin_config)
# The limit on dotted keys in table_reader.cpp assumes stack frames without AddressSanitizer's padding.
if(TOCSIN_SANITIZE MATCHES address)
  set_source_files_properties(toml_implementation.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=address)
endif()
