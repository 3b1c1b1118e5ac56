tocsin_add_tests(effects DEPENDS tocsin_effects $<TARGET_NAME_IF_EXISTS:tocsin_hook_code>
  ${CMAKE_DL_LIBS})
