tocsin_add_library(platform DEPENDS tocsin_common seccomp)

# TSan's interceptor treats clone(CLONE_VM) as a fork, and then stops checking the parent. glibc's
# alias is not intercepted.
if(TOCSIN_SANITIZE MATCHES thread)
  set_source_files_properties(linux/process/child_process.cpp
    PROPERTIES COMPILE_DEFINITIONS clone=__clone)
endif()
