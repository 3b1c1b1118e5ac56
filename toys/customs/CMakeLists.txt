set(flags -O2 ${TOY_UNPROTECTED_FLAGS} -fPIE -pie)

tocsin_add_toy(customsd SOURCES main.cpp FLAGS ${flags})
tocsin_add_toy(customsd-patched SOURCES main.cpp FLAGS ${flags} -DTOY_PATCHED=1)

# tocsin_add_toy and common/toy.h assume C.
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS "_Noreturn=[[noreturn]]")
foreach(target customsd customsd-patched)
  get_target_property(options ${target} COMPILE_OPTIONS)
  list(TRANSFORM options REPLACE "^-std=(.*)" "-std=$<IF:$<COMPILE_LANGUAGE:C>,\\1,gnu++20>")
  set_target_properties(${target} PROPERTIES COMPILE_OPTIONS "${options}")
endforeach()
