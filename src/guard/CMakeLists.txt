tocsin_add_library(guard DEPENDS tocsin_platform tocsin_filter http_parser)
tocsin_add_executable(tocsin-guard SOURCES main.cpp DEPENDS tocsin_guard)
