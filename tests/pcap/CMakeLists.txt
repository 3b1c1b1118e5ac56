tocsin_add_tests(pcap DEPENDS tocsin_pcap)
