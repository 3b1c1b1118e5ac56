# A heap check ended a correct run whose pointer was biased in a frame slot or in cold code

- **Found by:** a model's review of `is_unbiased` at b78bf57a.
- **Symptom:** After an alert, a correct copy to `rows[index - 1]` ended the process.
- **Cause:** A load relative to the frame pointer counted as unbiased, and paths through another fragment of the
  function were not followed.
- **Fix:** `PointerFlow` follows the value through all fragments and through frame slots.
- **Test:** `test_copy_may_leave_the_allocation_of_a_biased_pointer` with `spill` and `cold_path`. Their functions are
  written in assembly.
