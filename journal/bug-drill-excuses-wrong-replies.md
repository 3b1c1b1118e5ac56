# The drill excused any wrong reply after a lost login

- **Found by:** an independent model review at a488f1a.
- **Symptom:** During a crash or a fault, a request with a token of an earlier connection could get any reply without
  failing the drill.
- **Cause:** The rule of 15e00fd did not look at the reply.
- **Fix:** Each toy with such a login declares `login_refusal`, and only that reply is excused.
- **Test:** `Protocol.takes_only_the_declared_reply_for_a_login_refusal`,
  `test_unknown_token_gets_the_declared_login_refusal`.
