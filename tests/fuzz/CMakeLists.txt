file(GLOB target_sources CONFIGURE_DEPENDS *_targets.cpp)
tocsin_add_library(fuzz_targets SOURCES fuzz_target.cpp mutator.cpp ${target_sources}
  DEPENDS protobuf::libprotobuf tocsin_agent tocsin_analysis tocsin_pcap tocsin_replica_backend
    tocsin_report tocsin_screener tocsin_sim
    GTest::gmock)
add_dependencies(tocsin_fuzz_targets tocsin-guard tocsin-supervisor tocsin-worker freightd)
# Seeds of a few KiB, with and without an index of their call frame information.
foreach(index_option eh-frame-hdr no-eh-frame-hdr)
  add_library(sample-${index_option} MODULE sample_module.c)
  target_compile_options(sample-${index_option} PRIVATE -O2)
  target_link_options(sample-${index_option} PRIVATE -s -nostartfiles -fuse-ld=bfd
    LINKER:-z,noseparate-code,-z,norelro,--${index_option})
  set_target_properties(sample-${index_option} PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
  add_dependencies(tocsin_fuzz_targets sample-${index_option})
endforeach()
tocsin_add_tests(fuzz DEPENDS tocsin_fuzz_targets)

# Every build compiles the entry points. Only that of scripts/fuzz can link libFuzzer.
if(TOCSIN_SANITIZE MATCHES fuzzer)
  tocsin_add_executable(fuzzer SOURCES libfuzzer_entry.cpp DEPENDS tocsin_fuzz_targets)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
else()
  tocsin_add_library(libfuzzer_entry SOURCES libfuzzer_entry.cpp DEPENDS tocsin_fuzz_targets)
endif()
