# `filter test` refuted an exported capture

Found by independent model testers at a488f1a: `filter_test_refutes_exported_capture`.

**Symptom.** The exploit's own pcap file "commits no violation".

**Cause.** Every file but an alert was taken for raw bytes.

**Fix.** A capture is refused, with the two formats that work.

**Tests.** `test_filter_test_refuses_a_packet_capture`.
