# `--undo` rejects a file with CRLF or without a final newline

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** It reported that the file had no table.
- **Cause.** The search for the comments needed a bare LF on both sides.
- **Fix.** `find_marker` accepts both forms.
- **Test.** `test_undo_accepts_the_line_breaks_of_other_editors`.
- **Cost.** None known.
