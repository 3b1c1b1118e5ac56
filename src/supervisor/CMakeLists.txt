tocsin_add_library(supervisor DEPENDS tocsin_sandbox)
tocsin_add_executable(tocsin-supervisor SOURCES main.cpp DEPENDS tocsin_supervisor)
