# Which files a replica gets

## Problem

A replica got what its start had read, by several unrelated heuristics, and everything else needed a setting. Attached with only `name` and `unit`, 8 of 26
Debian daemons passed `service test --recent`. Three leaks were open: a world-readable data file in the command, a late file in a large package, and an upload after a restart.

## Options for files that only a request needs

| Option | Result |
|---|---|
| Fetch each file when a replay misses it | The path for libraries. Each round costs a recording and a new pool, and Dovecot's login needs a chain of programs, libraries and files. A forged alert could also force a round for each file of a web root. Kept only for libraries and scripts. |
| Trace every `open` and serve it from a broker | Not built: a stop for each lookup, in screening too, and a privileged process that reads paths from exploits. |
| FUSE | Not built: the agent has no `/dev/fuse`. |
| One overlay of `/usr` | An unprivileged overlay cannot contain a mount point, and the agent's own `ProtectKernelModules=` makes one in `/usr/lib`. |
| An overlay of `/etc` | It would show later edits and keys, and containers mount files there. |
| Overlays of five system directories, and copies of the entries near the start's and the configuration's paths | **Chosen** |

An unprivileged worker cannot mount a directory of another mount namespace, so a container's packages are copied. Trial starts get no input, so they may share what the result copies; otherwise each missing Python module would cost one start.

A replica's mounts, counted in one run each, and the pages of its root's tmpfs:

| Daemon | Mounts before | After | Pages before | After |
|---|---|---|---|---|
| Redis | 39 | 22 | 62 | 198 |
| nginx | 37 | 26 | 39 | 185 |
| Samba | 90 | 22 | 413 | 553 |

The pages are mostly the top of `/etc`. They are written once for each sandbox, not for each replica. The time was not measured, because the machine's load was above 100.

## Results

Real processes, stock units under systemd, the clients of `tests/system/daemons.py`. The first column also predates automatic stubs and the present reply comparison.

| Daemon | First | What it needed | Final |
|---|---|---|---|
| Redis, memcached, Mosquitto, BIND, dnsmasq, snmpd, rpcbind | passed | | passed |
| etcd | passed in 3 of 4 runs | Waiting for `READY=1` | passed |
| nginx, Apache, lighttpd, rsync | failed | Data entries for the configuration's paths | passed |
| Samba | failed | The same, PAM's files, an owner's access for emulated users; longer limits for RPC helpers | passed |
| Squid, HAProxy | failed | `/usr/share` for Squid; automatic stubs | passed |
| Tomcat, OpenLDAP | failed | Private configuration that the start reads; `slapadd` | passed |
| Exim | failed | Generated configuration in `/var/lib` | passed |
| Node | failed | JSON configuration | passed |
| Gunicorn | failed | Templates | passed |
| Postfix | failed | Its own helper programs | passed |
| Dovecot | failed | A throwaway key, helper programs, emulated owners, its password file | passed |
| CUPS | failed | A replay on the port's other socket | passed |
| Container | failed | Its mount namespace | passed |
| MariaDB | failed | `mariadb-install-db`, and any account | passed |
| PostgreSQL | failed | `initdb`, a login as its own role, a throwaway key | until login |
| OpenSSH | failed | Throwaway host keys | until login |
| vsftpd | failed | A read-only chroot, its home directory | failed at the data connection |

Nine more were tried afterwards, and are not in the tests. Prosody, beanstalkd, Tinyproxy and ngIRCd passed at their first working set-up, and ProFTPD until its login.
NSD needed keys that only root can read, FreeRADIUS a certificate in `/etc/ssl/certs` that it first examines with `stat`, Varnish 256 MiB of scratch space, and Unbound an initialiser. All four then passed.

An independent model tester chose ten further daemons. At its first run Tocsin passed five, but only three worked: Puma, Radicale and ZooKeeper. svnserve and munin-node passed wrongly, PgBouncer failed at its
MD5 login, and RabbitMQ was not adopted. Afterwards four worked, with the KDC up to its login. No replica held a planted secret.

Its first failures of files were PowerDNS on SQLite, InfluxDB, svnserve, a Kerberos KDC and munin-node. With an SQLite file's schema, PowerDNS starts, but refuses a query for a zone that it lacks.
With `kdb5_util create`, the KDC passes until its login. The other three are open, and so is RabbitMQ, whose start hangs without its cookie file. Each fallback then waits for `startup_timeout`, so its recording took 218 s.

## Ancestors of a resolved path

Node and Python call `realpath` on their script, which looks each ancestor up. Each counted as a path that the start uses, so a replica of `/opt/apps/store` got the names and the public scripts of `/opt/apps/other`,
and any SQLite file there made its alerts unverifiable.

| Option | Result |
|---|---|
| Ignore every directory that the start only looks up | Not built. A service that tests for its web root would lose it. |
| Ignore such a directory if the start also uses a subdirectory | Not built. `os.makedirs` looks the parent up, whose other entries are the service's own. |
| The same, only if the start has looked up all its ancestors too, and it is not the working directory (chosen) | The replicas of the 29 tests of stock daemons work as before. |

A script directly in `/opt/apps` still makes the directories below it its own, and so does a script or configuration that names `/opt/apps`.

## Data or configuration

`journal/installed-files.md` shows that no observer can tell `routes.yaml` from `records.yaml` if the service can write both, and let the content through. Now that a file without its content refutes nothing and status names it,
the safe choice costs a setting instead of a wrong verdict, so such a file is data. For an attached service, trial starts add evidence: a file gets its content only if the start fails both without it and with an empty one.

An upload is now compared with the last start that changed the build, unless a start loads it. Never advancing that time would lose the plug-ins of a release that the service's own user deploys.

## Wrong guesses

An independent tester found the first three.

- Private files beside a service's configuration seemed to be configuration too. They included ACME account keys and `debian.cnf`. Scripts below an application included uploads, and all of `/srv` included other services' files. Nearby files must now be world-readable code.
- Entering a container's mounts looked like reading only. OpenSSL then loaded the container's `openssl.cnf` and its modules as root, `ld.so --list` ran the container's loader, and the host's `/proc` let symlinks out.
- One fallback for all data files failed Redis with a private include: it needs that file's content, and refuses an empty `dump.rdb`.
- Zeros for a private file in `/etc` made Tomcat answer 500, while it does without an absent one. Leaving them out of trial starts too broke OpenLDAP, which opens only the files that it lists.
- Repeating the trial start whenever the spec had changed took Postfix over 80 s under load. Repeating only if a call of that start could end differently took 23 s.
- Role names for PostgreSQL could be parsed from its catalog files. That reads data and misses unflushed pages, so clients are logged in as one role instead.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| Libraries that a failed replay could not find join the build | It missed plug-ins that are found by a scan of their directory, and after the next fix those beside a loaded one. |
| Every library below a missed path joins | Clients' uploads entered replicas and changed the build. |
| Replace the replicas when such a library arrives | The search had forgotten its crash by then, and the next detector took over no injections. Both gave no alert. |
| World-readable files in a data format are data | A replica lacked its `routes.yaml`. Undone, until a missing file could no longer refute an alert. |
| Substitute only the current TLS key | A candidate's replica read the key that a renewal had replaced. Substituting former keys but not their renewed certificates then stopped every replica of nginx. |
| A helper's directory under `/usr/lib*` is its package's own | All of `/usr/libexec` entered the build ID. |
