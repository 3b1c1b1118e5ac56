protobuf_generate_cpp(message_source message_header positions.proto)
add_library(positions-messages STATIC ${message_source})
target_compile_options(positions-messages PRIVATE -fPIE)
target_include_directories(positions-messages SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(positions-messages PUBLIC protobuf-lite)
add_dependencies(tocsin_generated_headers positions-messages)

tocsin_add_toy_builds(positionsd SOURCES main.cpp LIBRARIES positions-messages)
