# An export destroyed its own input

- **Found by** independent model testers at a488f1a, as a lead without a script.
- **Symptom.** `alert export x.alert -o x.alert --format pcap` replaced the alert with a capture.
- **Cause.** This command alone did not call `check_output_path`.
- **Fix.** It does for a capture. An alert may still be exported onto itself.
- **Test.** `test_capture_does_not_replace_its_alert_file`.
