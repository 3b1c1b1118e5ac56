tocsin_add_library(conversion DEPENDS tocsin_adoption)
tocsin_add_executable(tocsin-convert SOURCES linux/main.cpp DEPENDS tocsin_conversion)
