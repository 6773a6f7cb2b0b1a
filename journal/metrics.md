# Metrics, health checks and units

**Figures are read when they are asked for.** The core may have no shared counters, and the main job is bound by CPU. So
a scrape of the leader is two ordinary requests, `Status` and `Activity`, whose answer is shared for 250 ms. Only the
leader gives the cluster's figures, so sums count nothing twice. It gives one series for each worker and the rest by
rack; a worker's memory comes from that worker. With 300 idle workers, on a machine with a load of 97, six scrapes took
4 to 11 ms and were 32 KB each. Only requests, attempts and served bytes are counted as they happen. The port runs on a
runtime that the node already has, and being scraped added at most 0.1 MiB to an idle worker. Four such workers had
18.4 to 18.9 MiB with the port and 18.3 to 18.7 without; before TLS, the gateway and all else joined the binary, 15.4 to 16.1.

**Workers of a local cluster keep their HTTP port for life**, though their data port is any. Otherwise every restart
would make `prometheus.yml` wrong. The launcher holds a socket for each port that it claims, and a thousand are nearly
the usual soft limit, so it now raises that. 300 workers start under a soft limit of 128.

**The port is bound late.** The first version bound it while reading the settings, to fail early. But a worker then forks
its janitor and more, and none of them should ever hold it.

**A follower is ready only if it has heard from a leader in the last 2 s.** Knowing a leader's name says nothing of
whether that leader is still there. A worker whose storage has lost the cluster's mark looks again at each health check:
otherwise only a write would make it ready again.

**`status` finds the durable service through the workers**, which report its URL outside the log, so no stored format
changed. It asks the service who it is by a signed S3 read, and not with a bearer token, because the URL may be someone
else's S3 service, and a signature gives no secret away.

**The worker's unit is hardly hardened.** Each option was imitated with mounts in a private namespace, and `regrow doctor`
run as `nobody`; systemd itself was not run.

| option | result |
|---|---|
| `NoNewPrivileges`, `ProtectSystem=full` | all features work |
| `ProtectKernelTunables` (a read-only `/proc/sys`) | no task can run: a user namespace may not mount `/proc` once part of it is covered |
| `ProtectProc`, `ProcSubset` | we expected the same, and all worked. But the imitation left the old `/proc` underneath, so they stay off |

**Running the upgrade for real found a bug.** The guide said that new coordinators refuse a folder of another format.
Given a folder from before the catalog's format was raised, they took it, held an election, and the leader panicked:
there were two numbers, and only the other was checked at the start. The folder's label now has both, and
`regrow --version` prints them.
