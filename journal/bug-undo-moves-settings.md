# `adopt --undo` gave one service's settings to another

Found by independent model testers at a488f1a: `undo-moves-settings-to-other-service`.

**Symptom.** Keys after the END comment passed to the preceding table.

**Cause.** The text between the comments was cut, and the rest only had to parse.

**Fix.** The undo is refused unless every other service stays as it is, and the error says what to move.

**Tests.** `test_undo_gives_no_settings_to_another_service`.
