if(TARGET tocsin_tls_probes)
  tocsin_add_tests(tls_hooks DEPENDS tocsin_guard tocsin_process_hooks tocsin_tls_probes gnutls)
endif()
