# A stopping service's request to itself lacks the PROXY header

- **Found by:** A model tester at 8f5dee58. A regression of 583f2119: 0b26e6f7 passes. Version 0.4.0 was not run.
- **Symptom:** An adopted unit has `client_address = "proxy-v1"`, and refuses connections without the header. At SIGTERM it sends a
  save request to its own address. With the gate open, `systemctl stop` loses the confirmed record. This breaks V1.
- **Cause:** `redirect_self_connection` (`src/supervisor/linux/self_connection.cpp`) bypasses the guard, which writes the header.
- **Fix:** Such a service is not redirected.
- **Limit:** A closed gate therefore still holds its wake-up connection.
- **Test:** `test_stopping_service_that_expects_a_proxy_header_connects_to_the_guard`.
