# The guard includes only secret_table.h.
if(NOT WIN32)
  tocsin_add_library(tls_hooks SOURCES linux/tls_hooks.cpp DEPENDS tocsin_platform)
  tocsin_add_kernel_program(tocsin_tls_hooks linux/tls_hooks.bpf.c)
  tocsin_add_library(tls_probes SOURCES linux/library_probes.cpp linux/probe_sites.cpp
    DEPENDS tocsin_execution_filter_linux tocsin_tls_hooks)
endif()
