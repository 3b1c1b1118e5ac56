# Toy services on third-party libraries, one for each kind of service that Tocsin protects.

set(TOY_O3_FLAGS -O3 CACHE STRING "Flags of the toys' -o3 builds, such as -O3;-march=x86-64-v4")

# tocsin_add_toy_builds(NAME arguments-of-tocsin_add_toy...)
# Builds NAME (-O2), NAME-o3, NAME-hardened and NAME-patched.
function(tocsin_add_toy_builds name)
  set(plain_flags ${TOY_UNPROTECTED_FLAGS} -fPIE -pie)
  tocsin_add_toy(${name} ${ARGN} FLAGS -O2 ${plain_flags})
  tocsin_add_toy(${name}-o3 ${ARGN} FLAGS ${TOY_O3_FLAGS} ${plain_flags})
  tocsin_add_toy(${name}-hardened ${ARGN} FLAGS -O2 ${TOY_HARDENED_FLAGS})
  tocsin_add_toy(${name}-patched ${ARGN} FLAGS -O1 ${plain_flags} -DTOY_PATCHED=1)
endfunction()

pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)

tocsin_add_subdirectories(*)
