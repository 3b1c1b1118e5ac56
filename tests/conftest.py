"""Makes the results independent of the caller's environment. See scripts/test-environment.sh."""

import os
import signal
import tempfile

os.umask(0o022)
os.environ["PATH"] += ":/usr/local/sbin:/usr/sbin:/sbin"
os.environ["TMPDIR"] = tempfile.tempdir = "/tmp"
# Children inherit an ignored signal, such as SIGINT in a background job or SIGHUP under nohup.
for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM):
    if signal.getsignal(signal_number) == signal.SIG_IGN:
        signal.signal(signal_number, signal.SIG_DFL)
signal.pthread_sigmask(signal.SIG_SETMASK, [])
