if(TARGET tocsin_network_hooks)
  tocsin_add_tests(network_hooks
    DEPENDS tocsin_guard_test_support tocsin_network_hooks tocsin_observer tocsin_process_hooks)
  add_dependencies(network_hooks_tests tocsin-guard)
endif()
