if(NOT WIN32)
  tocsin_add_tests(discovery DEPENDS tocsin_service_names)
endif()
