tocsin_add_tests(derivation DEPENDS tocsin_replica_backend tocsin_pool_fixture)

foreach(optimisation O0 O2)
  set(fixture overflow-service-${optimisation})
  add_executable(${fixture} overflow_service.c ${PROJECT_SOURCE_DIR}/toys/common/toy.c)
  target_include_directories(${fixture} PRIVATE ${PROJECT_SOURCE_DIR}/toys)
  target_compile_options(${fixture} PRIVATE
    -${optimisation} -D_GNU_SOURCE -U_FORTIFY_SOURCE -fstack-protector-strong)
  set_target_properties(${fixture} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/fixtures)
  add_dependencies(derivation_tests ${fixture})
endforeach()
