# New services for the effect types

An independent tester, a model that had written none of the code, read the manual and wrote one vulnerable and one correct HTTP service for each type. It read the product's
source only after the first results, to find causes. This file records commit fdf3271b, and is not updated when a fault is fixed.

| Type | Vulnerable service | Correct service |
|---|---|---|
| File write | Go. It passes a name from a JSON body to `filepath.Join`, and writes its own exports in a sibling directory. | It cleans the name below `/` first. |
| Library load | Python. It stores attachments, and loads the codec that a query names with `ctypes`. | It tests the codec's real path. |
| Class loading | Java 17. It deserialises a cart from a base64 cookie. | It has a serialisation filter. |
| Python injection | 3.11. It evaluates a query's condition for each order. | It checks the names in the syntax tree, then evaluates. |
| Node injection | 20. It evaluates a discount rule from a JSON body. | It checks characters and names, then evaluates. |

## Method

Real processes: two hosts for a vulnerable service and one for a correct one, with only `name`, `listen`, `command`, `working_directory` and `data_path` set. One trigger went to the first host, 6 s after
its first reply. The time ends when the second host's status counts a filter. Then that host got the variants, the benign requests, and the variants again. Triggers and variants only create marker files.
Without Tocsin, each variant took effect and each benign request succeeded. Each request carried a bearer token, an e-mail address and two more values that no proof needs.

All ran on four cores of a machine whose load average was 55 to 165 on 32, so the times are no benchmark. In the first run behind the proxy, the five fleets also shared those cores.

## First results

Each pair is kernel path / proxy. A single entry holds for both.

| | File write | Library load | Class loading | Python | Node |
|---|---|---|---|---|---|
| Filter on the second host, s | 0.19 / 0.26 | 2.5 / **5.7** | **15 / 25** | 0.88 / 2.9 | 0.52 / **3.6** |
| Repeated behind the proxy with fewer fleets, s | 0.13 | 1.3 | **12, 19** | 0.55 | 0.38 |
| Unseen variants stopped | 10 of 10 | 5 of 5 | 6 of 6 | 12 of 12 | 10 of 10 |
| Restarts | 0 | 0 | 0 | 0 | 0 |
| Benign requests answered after the alert | **11 of 13** | 9 of 9 | 23 of 23 | 19 of 19 | 23 of 23 |
| Of all those requests, first sent after the alert | 11 | 6 | 21 | 17 | 21 |
| Unneeded client data in the alert | None | **The file's trailing text / also the address and a query value** | **A string in the stream** | **A literal** | **All, with the token** |
| False warning that the exploit needs a credential | No | **Yes** | No | No / **yes** | **Yes** |
| Filters on the correct service | 0 | 0 | 0 | 0 | 0 |
| Its verdict on the exported alert | Unverifiable | Unverifiable | Unverifiable / refuted | Unverifiable | Unverifiable |

Each correct service got the benign requests, the trigger and the variants, then the exported alert, and one or two copies whose offending path or name was replaced by a legitimate one of the same length.
Tocsin refused none of its legitimate requests. The benign ones included `..` that stays inside, an ELF file as data, a codec installed after the alert, a lazy import, 17 JDK types,
a class with a harmless `readObject`, the service's own pure functions, and attack text in a string literal.

## Failures

1. **A client can make the service's own write fail.** After the alert, a request named `../i`, which was stopped, made the next writes of `exports/index-N.tmp` fail with `EACCES`. Those hold no client bytes.
   So did the benign name `%2e%2e%2fi`, which is how the trial found it. Both failed writes were logged as stopped exploits. `match_path` takes a one-byte prefix of any path component for the client's name,
   and the review then refuses for a known exploit key, or because no replay repeats the write. With 2 s between the requests (`kMaxEffectDelay`), or without such a name, the writes succeeded.
   The tester's first two guesses were wrong: that variants had poisoned the directory, and that the alert alone sufficed.
2. **The Node alert held the whole request, with its bearer token,** in all three runs. The trigger was `order.city != '...' && writeMarker(...)`. With the bare call, all four values were overwritten.
   The likely cause: a trial accepts an overwritten `order`, because the violation precedes the evaluation. The proof then fails before the canary, and `minimal_proof.cpp` falls back to the unchanged input.
3. **Other alerts kept less.** Values inside a base64 stream, a percent-encoded formula and an uploaded library stayed in every run. The first had no warning, and the second had one in one of three runs.
   Under load the library alert also kept headers and a query value, probably because the search ends after 1 s.
4. **The credential warning was false.** It says that the exploit needs one, and none of these services has a login. In the Node run on the kernel path, the port in the `Host` header became
   a password's placeholder, so the correct service found the alert unverifiable for lack of a `login`.
5. **The JVM misses the target of 3 s.** Four more runs, with replicas that were ready, took 12, 19 and 34 s, and one had no filter after 40 s, while other fleets shared the cores. Status then said, truly, that the alert had no verdict.
   In three of these the first host alone needed 7 to 18 s. Each of the three checks that the tester examined had failed twice and spent 4 to 14 s in the queue, before a success in 1 to 2 s. The first two budgets,
   25 and 100 ms of CPU time, are too small for a JVM.
6. **Correct services warn that they may be vulnerable,** in nine of ten runs, because a submitted alert is unverifiable instead of refuted. That claims no more than the replay showed, but the reasons do not bear on the bug:

   | The replica lacks | Where | Cause |
   |---|---|---|
   | `/usr/lib/python3.11/sitecustomize.py` | Both Python services, proxy | Not examined. On Debian it is a symlink into `/etc`. |
   | The SQLite file of an unrelated program, below `/tmp` | Python, JVM and later Node, kernel path | Any database among the nearby files becomes a substitute (`spec_discovery.cpp`). The trial's layout put one there. |
   | `reports/markers` | Go, both paths | The request itself creates that directory. |
   | `login` | Node, both paths | The placeholder of failure 4 |

## Not tried

Units of systemd, services without root, concurrent benign load, classes from an origin, archives, injected code without an outside effect, `runtime_hooks`, and the declarations in the configuration.
