# A directive from a fast clock blocked later ones

Found by independent model testers at a488f1a: `future_directive_blocks_later_ones`.

**Symptom.** After one directive dated a year ahead, every other of its kind was refused as superseded.

**Cause.** A premature directive had no effect, but still superseded others.

**Fix.** One that is over a day ahead supersedes nothing that is not.

**Tests.** `is_not_superseded_by_one_from_a_clock_that_is_a_year_ahead`.
