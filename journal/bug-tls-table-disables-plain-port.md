# A `tls` table ended detection on the plain ports

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A trigger on port 6379 of a Redis with TLS on 6380 gave no alert.
- **Cause.** Without `listen`, the guard gave every port the table's TLS, and replicas the first.
- **Fix.** Such a table only names the files to substitute, and each port is probed.
- **Test.** `PortTableTest.takes_tls_from_the_settings_only_for_a_port_that_they_name`.
- **Cost.** The first port needs a probe, as without a table.
