# An unterminated variant passed in the segment of an answered body

Found by a model tester at b314f41.

**Symptom.** Two of six such variants restarted the service at the end of the stream.

**Cause.** An answered segment without any line end counted as a whole request of a binary protocol.

**Fix.** If a stream starts with a line of text, such a segment is also run with the end of the stream, like any answered one with an unterminated line.

**Cost.** One more run for such a body from an address that is not clean, and one at the end of its stream.

**Test.** `blocks_an_unterminated_exploit_in_the_segment_of_an_answered_body`.
