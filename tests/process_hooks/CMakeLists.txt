if(TARGET tocsin_process_hooks)
  tocsin_add_tests(process_hooks DEPENDS tocsin_process_hooks)
endif()
