# White space in a chunk extension ended HTTP framing

Found by independent model testers at a488f1a.

**Symptom.** After `5 ;name=value`, which RFC 9112 (7.1.1) allows, the connection continued as `stream`.

**Cause.** llhttp 8 rejects that white space.

**Fix.** The scanner skips chunk extensions itself.

**Tests.** The HTTP property of `FramerProperty`.
