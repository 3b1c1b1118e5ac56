tocsin_add_library(process_hooks DEPENDS tocsin_platform)
if(TARGET tocsin_process_hooks)
  tocsin_add_kernel_program(tocsin_process_hooks linux/process_hooks.bpf.c)
endif()
