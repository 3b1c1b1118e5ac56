tocsin_add_library(platform DEPENDS tocsin_common $<$<PLATFORM_ID:Linux>:seccomp>)

if(WIN32)
  # See windows/process/entry_point.cpp and windows/utf8_conversion.cpp.
  target_link_options(tocsin_platform INTERFACE
    LINKER:--wrap=main,--undefined=__wrap_main,--undefined=main
    LINKER:--wrap=mbrtowc,--undefined=__wrap_mbrtowc)
endif()

# TSan's interceptor treats clone(CLONE_VM) as a fork, and then stops checking the parent. glibc's
# alias is not intercepted.
if(TOCSIN_SANITIZE MATCHES thread)
  set_source_files_properties(linux/process/child_process.cpp
    PROPERTIES COMPILE_DEFINITIONS clone=__clone)
endif()
