# An alert of format version 3 makes a 0.4.0 host mute its upgraded peers

- **Found by:** A model tester at 0b26e6f7. New in 0.5.0.
- **Symptom:** In a rolling upgrade with two sites, one exploit that needs a TLS server name makes the 0.4.0 host mute all three upgraded hosts, again and again.
  An ordinary alert for another service, raised 15 s later, gave it no filter within 10 s. It served without a warning, and a variant reached the bug, in 3 of 3 runs.
  This breaks P2, O8 and the changelog's statement that such alerts are not sent to 0.4.0 hosts. Within one site, nobody was muted.
- **Cause:** Only `LogSender` calls `can_decode_alert`, in `src/overlay/flood/log_sender.cpp`. By datagram, `Spreader` and `Uploader::answer_claim_request` send the alert to any host, and
  the index keeps listing it. The 0.4.0 host's `Downloader::route_alert` penalises the sender, and it drops that sender's alerts for 2 s, rising to 2 minutes. It then requests the alert again.
- **Fix:** Chunks of such an alert have a datagram type of their own, which 0.4.0 only counts as malformed. A datagram's sender does not know
  the receiver's version, so it cannot withhold them.
- **Cost:** `peer_errors_total` grows on 0.4.0 hosts until they are upgraded.
- **Test:** `test_alert_of_version_3_mutes_nobody_in_another_site`.
