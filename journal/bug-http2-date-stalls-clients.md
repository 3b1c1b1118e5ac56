# The Date header of HTTP/2 stalled screening

Found by a model tester at dc084b05. Version 0.4.0 has it too.

**Symptom.** After an alert, ten connections with 100 requests/s in all timed out.

**Cause.** HPACK sends a new date as a literal and a repeated one as an index, so the live and the replica's reply can differ in length. Frame headers were then learned as tokens, and corrupted later requests in the replica.

**Fix.** The comparison finds where one reply has a part that the other lacks. Neither the shifted bytes nor the length field that counts that part is a value. The tester's script then held in 12 of 12 runs.

**Cost.** A ticket directly before such a part loses its last byte if that equals the part's last, in one of 256 cases. Its session then diverges in the replica.

**Test.** `Translator.keeps_the_frame_headers_of_http2_if_only_one_reply_has_a_new_date`.
