# Which files a service has read again

Replicas must have the version of each script and configuration file that the service runs with. Version 0.6.0 read them all again after `SIGHUP`, `SIGUSR1` or `SIGUSR2`, and at no other time.

| Option | Result |
|---|---|
| Keep scripts at a signal | Not built. Gunicorn's new workers do import them again, and an unread configuration file stays wrong. |
| Access times | Not built. Editors, configuration tests and the observer's own recorder set them too. |
| inotify | It does not name the process. |
| Record each open in the kernel program | Not built. It costs every open of the service, and a web server's files would evict the entries. |
| fanotify with descriptors | A queued event keeps its mount busy. |
| fanotify with names, on the directories of the build's scripts and configuration (chosen) | It holds no reference, names the process, and sees a file that was renamed into the directory. |

The observer reads the queue at its scans, so nothing wakes it. An open counts if its process still exists in the service's cgroup, which excludes `nginx -t`.
Wherever an event can have been missed, a signal counts as before: a replaced directory, a mounted file, an overflow, or no free group.

The order of events is not used, because the kernel merges a process's second open into its first. So an edit that follows a reload before the next scan counts as read.

The first version identified a file by its name alone, and trusted the opens alone. A tester broke it three times: two directories had a file of one name, a traceback opens the script, which gave a correct service a filter, and a reload through a kept descriptor or a short-lived child shows no open.
So a script now needs both a signal and an open, and configuration needs either. An edited configuration file that a log's signal does not make the service read stays wrong, as in 0.6.0.
