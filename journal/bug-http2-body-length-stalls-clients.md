# HTTP/2 clients stall if a body has another length in the replica

- **Found by:** A model tester at b4f594eb. Probably a regression of 4c5a5af8; 0.4.0 has it too.
- **Symptom:** After an alert, all ten clients time out in 3 of 10 runs.
- **Cause:** The rule that a byte before a NUL is no length field matches DATA frames, whose type is 0. So the length was
  bound as a handle, and a stream ID of the same value was translated.
- **Fix:** If both replies consist of HTTP/2 frames, their length fields are not bound. With Node and ten clients, 3 of 8
  runs stalled before, and none of 24 afterwards.
- **With a Date header** 2 of 11 runs still stalled: a frame header that a new date had shifted was bound to the other reply's
  body. Shifted headers are not bound either, and 20 of 20 runs held.
- **Limit:** The rule still applies to other protocols with a NUL after a big-endian length, and to a reply that starts
  inside a frame.
- **Test:** `Translator.keeps_an_http2_stream_id_that_equals_the_length_of_a_differing_body`,
  `Translator.keeps_http2_frame_headers_if_both_the_date_and_the_body_differ`.
