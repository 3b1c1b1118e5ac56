tocsin_add_tests(sandbox DEPENDS tocsin_sandbox)
add_dependencies(sandbox_tests tocsin-probe)
