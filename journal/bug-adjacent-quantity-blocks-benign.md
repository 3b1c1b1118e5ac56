# A count next to an earlier one was taken for a handle

Found by a model tester at 847119f8.

**Symptom.** After an alert, a benign count was blocked if an earlier reply held that count minus 1.

**Cause.** The [probe](bug-shifted-number-misleads.md) avoided issued numbers only by searching upwards, and the service refused a count above its stock.

**Fix.** Before such a hit blocks, a probe in a fresh replica searches downwards for an unissued number above the client's. A reused replica cannot do that: it has also issued handles that the translator never saw, and a first attempt let a variant pass that way.

**Cost.** Two or three more fresh replicas for such a hit.

**Tests.** `test_quantity_is_served_if_an_earlier_reply_held_its_predecessor`, `Translator.shifts_towards_the_live_number_past_issued_numbers`.
