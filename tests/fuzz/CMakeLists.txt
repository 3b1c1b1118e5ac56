file(GLOB target_sources CONFIGURE_DEPENDS *_targets.cpp)
tocsin_add_library(fuzz_targets SOURCES fuzz_target.cpp mutator.cpp ${target_sources}
  DEPENDS protobuf::libprotobuf tocsin_agent tocsin_analysis tocsin_pcap tocsin_replica_backend
    tocsin_report tocsin_screener tocsin_sim
    GTest::gmock)
add_dependencies(tocsin_fuzz_targets tocsin-guard tocsin-supervisor tocsin-worker freightd)
tocsin_add_tests(fuzz DEPENDS tocsin_fuzz_targets)

# Every build compiles the entry points. Only that of scripts/fuzz can link libFuzzer.
if(TOCSIN_SANITIZE MATCHES fuzzer)
  tocsin_add_executable(fuzzer SOURCES libfuzzer_entry.cpp DEPENDS tocsin_fuzz_targets)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
else()
  tocsin_add_library(libfuzzer_entry SOURCES libfuzzer_entry.cpp DEPENDS tocsin_fuzz_targets)
endif()
