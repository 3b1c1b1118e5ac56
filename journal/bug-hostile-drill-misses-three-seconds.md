# Open: a hostile drill of 1,000 hosts took 3.02 s

- **Found by:** a model, in one of three benchmark runs of ba4b0ba.
- **Symptom:** Five connected hosts also closed. docs/performance.md has the runs.
- **Cause:** Not traced. The virtual CPUs waited 76 s for their host in that run, and the whole benchmark needs 18% more
  CPU time than with 0.4.0.
- **Fix:** None was tried.
- **Test:** That drill; no expected failure.
