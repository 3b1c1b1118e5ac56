# After an alert of format version 3, a restarted 0.4.0 host stays closed

- **Found by:** A model tester at 48b65cd6. 0b26e6f7 has it too. New in 0.5.0.
- **Symptom:** Three of four hosts are upgraded, and an exploit needs a TLS server name. The 0.4.0 host runs that service, and serves without its filter.
  After a restart it opens none of its services, not even unrelated ones, in one site or two. It was still closed after 50 s, and status had no warning.
  Once upgraded, it opens in about 2 s with the filter. With an alert of version 1, or without that service, it opens within 2 s.
  This breaks P8 and the changelog's statement that 0.4.0 hosts ignore such alerts.
- **Cause:** The witnesses' indexes list the alert, and `Uploader::answer_claim_request` answers with a datagram that 0.4.0 drops. So no quorum is ever caught up, and
  `compute_catch_up_end_time` returns `kNever`.
- **Fix:** **Open.** None was built. That host runs the vulnerable build and can never decode the alert, so opening the service would break P4.
  That its other services close too, without a warning, is the code of 0.4.0. The changelog says to upgrade such a host.
- **Test:** `test_host_of_version_0_4_0_reopens_after_an_alert_of_version_3`, an expected failure.
