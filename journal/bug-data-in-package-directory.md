# Replicas read private data below `PREFIX/lib`

- **Found by** independent model testers at a488f1a.
- **Symptom.** A replica read a record in a 0700 data directory, and a 0600 file that the service had added to its
  package.
- **Cause.** The directory was shared live. Its private entries were listed once, and only if the directory itself was
  public.
- **Fix.** A private directory of the service among public packages is data. A small package that the service
  owns is copied instead of shared. Root owns every package, so for it those in `/usr` stay shared.
- **Open.** A file added later is still visible in a root service's package in `/usr`, and in one beyond the limits of
  [installed-files.md](installed-files.md).
- **Test.** `private_directory_among_public_packages_is_data` and
  `file_that_the_service_adds_to_its_own_package_is_absent` in `tests/sandbox`.
  `test_replica_of_a_root_service_gets_no_late_private_file` in `tests/system/test_private_files.py` covers root; its
  package of 2,100 files is an expected failure.
