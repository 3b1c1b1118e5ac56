# `alert verify` replaced a text file that had the program's name

Found by independent model testers at a488f1a: `alert-verify-replaces-wrong-file`.

**Symptom.** A vulnerable candidate was called patched, and a patched one vulnerable.

**Cause.** The first file of the build with the candidate's name was replaced, and /etc sorts first.

**Fix.** An ELF candidate replaces only an ELF file, and any other only a file that is not. The program and its arguments go first. Several other matches are an error.

**Tests.** `test_candidate_replaces_the_program_and_not_a_text_file_of_its_name`.
