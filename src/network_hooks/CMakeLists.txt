# The guard includes only the headers that describe the shared memory and the channel.
if(NOT WIN32)
  tocsin_add_library(network_hooks DEPENDS tocsin_platform tocsin_tls_hooks mnl netfilter_queue nftnl)
  tocsin_add_kernel_program(tocsin_network_hooks linux/network_hooks.bpf.c)
endif()
