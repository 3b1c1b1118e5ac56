# Behind a login, an alert kept the data of benign requests

- **Found by** an independent model tester at 14498a48.
- **Symptom.** An alert for Redis with `requirepass` held JSON keys, first words and tokens of earlier `SET`s, without a warning. One for Mosquitto held a topic and a card number.
- **Cause.** The trial of all values at once failed, because it overwrote the password too. Keywords and the pieces of needed values then had only what remained of 10 ms, which was nothing.
  In MQTT, a payload and the next packet's header form one value, of which the proof needs two bytes.
- **Fix.** Keywords have the limits and the warning of values. Each needed value or keyword is then divided by replays: down to single bytes beside an unneeded piece, otherwise to four bytes, or until 14 trials in a row fail.
  The needed values of an earlier one-line message are divided too, except passwords with a label or a login command.
- **Tests.** `MinimiserTest.overwrites_keywords_after_the_deadline`, `MinimiserTest.overwrites_the_data_between_needed_bytes_after_the_deadline`, `test_alert_omits_the_unneeded_piece_of_an_earlier_request`, and the Redis and MQTT pipelines of `test_alert_secrets.py`.
- **Open.** Words of under four bytes (`test_alert_omits_short_words_that_the_proof_does_not_need`). Many are commands, so they would fail the trial of all values in nearly every alert.

## Cost

From the trigger to `alert_raised` on one host: real processes, two shared cores at a load average of about 50, seven alternating runs each. Before is 9393c214, and after is 303f5dbe, which has other changes too.

| Input | Native runs before | After | Median ms (range) before | After |
|---|---|---|---|---|
| `freight` | 2 | 2 | 3.5 (2.9 to 5.3) | 3.7 (2.5 to 5.0) |
| Redis | 2 | 2 | 5.4 (5.1 to 7.2) | 5.6 (3.9 to 8.9) |
| Redis behind `AUTH` | 5 to 6 | 6 | 24.9 (22.8 to 29.4) | 25.6 (20.7 to 34.7) |
| The same with a pipelined `SET` of JSON | 8 to 9 | 10 | 28.3 (23.2 to 39.8) | 36.8 (25.9 to 43.8) |

In single runs of 59 toy builds, most needed the same number of replays. The largest increases were `interchange-hardened` (3 to 11), `documents-plugin` (13 to 21), `interchange` (6 to 12), `lockers` (10 to 15) and `customs` (7 to 12).

One run of `shipments-hardened` gave an alert that its own host refuted. The program before the change did so too, in 1 of 146 runs, against 0 of 160 after it. There the draft's number had no binding,
probably because the live service and the replica had drawn the same one.
