# A password in a world-readable file under `/etc` had no placeholder

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** The alert held the password, although replicas had the file.
- **Cause.** Such a file counted as a library's, and only private ones of those were searched. 96f2bbb9 made the files in directories of `/etc` a part of the build. Those at its top remained.
- **Fix.** Small shared files of `/etc` explain a value that would otherwise be withheld. They come last in the numbering of values, so stored placeholders keep their meaning.
- **Cost.** None for an alert without such a value.
- **Test.** `tests/system/test_shared_configuration.py`.
