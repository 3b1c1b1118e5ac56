# Hosts of 0.6.0 got compressed alerts, and muted their senders

- **Found by:** an independent model tester, at 96f2bbb9.
- **Symptom:** During an upgrade, a 0.6.0 host rejected every compressible alert over 928 bytes. Within a site it got no filter and no warning; between sites its filter came after 2 to 10 s.
- **Cause:** Compression was written against 0.5.0. Its form has the version byte 255, and travelled in `NewerChunk`. Release 0.6.0 announces that it accepts version 255, and decodes that datagram type.
- **Fix:** `Hello::is_extended` announces compression, and compressed chunks have a datagram type of their own, which earlier releases count as malformed and ignore.
- **Wrong guess:** That the field would be enough. A partner in another site has sent no hello, and the test's case with two sites still failed.
- **Tests:** `test_hosts_of_version_0_6_0_get_a_compressible_alert`. The rolling upgrade and the test of released stores now include 0.6.0.
