# Replicas got another TLS handshake than the service

Found by independent model testers at a488f1a: `http2_greeting_hides_exploit`, `tls_server_name_no_alert`.

**Symptom.** HTTP/2 variants passed screening, and an exploit of a site that is selected by name raised no alert.

**Cause.** The log had neither the server name nor the protocol. The protocol was guessed from the first message, which is empty after a greeting.

**Fix.** The log, screening requests and scripts carry both for each connection. The minimiser removes them if the proof holds without, so only alerts that need them have format version 3.

**Cost.** One more replay for each TLS alert. A 0.4.0 host cannot prove a version 3 alert and would mute its sender, so Hello names the newest version that a host reads, and it gets no newer one. An alert that needs a name is proven only by hosts that serve that name.

**Tests.** `test_tls_exploit_gives_an_alert_in_the_oldest_format`, `test_http2_exploit_after_the_greeting_gives_an_alert_and_is_screened`, `Alert.uses_format_version_3_only_for_extensions`.
