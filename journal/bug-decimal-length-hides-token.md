# An exploit behind a binary token that follows a decimal length gives no alert

- **Found by:** A model tester at 8c563647. A regression of 0bd05f58: 0b26e6f7 and 0.4.0 raise the alert, as does 8c563647 with that commit reverted.
- **Symptom:** A login reply is a RESP bulk string or a netstring of 16 random bytes and `user-N`. After 150 logins, `N` has more digits than in a replica.
  An exploit that echoes the token crashes the service and gives no alert. Status says "no recent session crashes a replica". Without the earlier logins it gives one.
  A 4-byte handle at the end of a reply without a final delimiter is lost too. This breaks F5 and B8.
- **Cause:** `add_differing_runs` joins the differing length digit, the delimiter and the token into one run. `remove_decimal_length` in `src/binding/reply_comparison.cpp`
  erases each value that begins before the end of the digits, and so the token. It also takes any final value of up to 4 bytes for a delimiter.
- **Fix:** That commit is undone.
- **Test:** `Translator.translates_a_binary_token_behind_a_decimal_length`.
