tocsin_add_library(pcap DEPENDS tocsin_common)
