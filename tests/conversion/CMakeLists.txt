if(TARGET tocsin_conversion)
  tocsin_add_tests(conversion DEPENDS tocsin_conversion)
endif()
