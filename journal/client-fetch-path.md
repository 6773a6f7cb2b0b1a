# Where a fetched chunk lands

**Problem.** Shuffles move about 2 GB/s between workers in the main job, on the same cores that run
the tasks, so each CPU-second that a fetch costs is taken from a task. Each byte must also be verified
before anyone uses it. The client's `data` module had to fix an interface for that before the worker
existed.

**Measured.** One reader thread fetches from a `sendfile` server over loopback, verifies each 256 KiB
chunk, and writes a new file on a `huge=within_size` tmpfs. The figures are the reader's CPU-seconds
for each GB: the median and range of 7 rounds of 400 MiB, the variants alternating, on a busy machine
(load average 19 on 32 cores). The harness was a throwaway and is not in the repository.

| variant | 10 MiB file | 640 KiB file |
|---|---|---|
| verify and discard (the floor) | 0.20 (0.17-0.21) | 0.23 (0.16-0.29) |
| one reused chunk buffer, then `pwrite` | 0.33 (0.28-0.50) | **0.31** (0.26-0.36) |
| the same, on a new connection and buffer each time | 0.36 (0.33-0.44) | 0.49 (0.47-0.54) |
| straight into a mapping of the file | **0.30** (0.26-0.33) | 0.62 (0.58-0.76) |
| the whole file into a `Vec`, then one write | 0.37 (0.35-0.45) | 0.39 (0.38-0.46) |

**What it shows.** "No copy" is not the same as cheap. Receiving into a mapping saves a copy and gains
about a tenth on a file of huge pages, which is within the noise. On a file the size of a shuffle's
partition it costs twice as much, presumably in a fault for each small page. Reusing connections and
buffers hardly matters for whole 10 MiB files, and saves over a third on the small ones, which are most
of a shuffle.

**Chosen.** The caller pulls chunks, and picks for each between `Chunks::next` (a pooled buffer) and
`Chunks::next_into` (its own memory). A callback sink, the first idea, remains as `fetch`, but it could
not offer the second way, nor let an async consumer slow the read down. At 0.3 s for each GB, the
receiving side of 2 GB/s costs about 0.6 of a core in 32.

## Nearly half of a transfer was the congestion control
In a profile of the main job, `recvfrom` and `sendfile` took seven times as long as the copy between them. Much of
the rest was under `tcp_write_xmit` and soft interrupts. These hosts default to BBR, which paces packets with a timer, and in
a VM every timer is an exit. Share of an 8-core VM over 14 s of `pipelines`, %, a run in each row:

| | receiving | writing what was buffered | `sendfile` | in all |
|---|---|---|---|---|
| BBR | 1.20 | 0.23 | 0.71 | 2.14 |
| BBR | 1.09 | 0.20 | 0.65 | 1.94 |
| **Reno** | 0.84 | 0.19 | 0.33 | 1.36 |
| Reno, waking only for 1 MiB (`SO_RCVLOWAT`) | 0.61 | 0.16 | 0.37 | 1.14 |
| Reno, everything through the buffer | 0.45 | 0.29 | 0.39 | 1.13 |

The three with Reno differ mostly in the time to clear new huge pages (0.34, 0.15 and 0.11), which varies from run
to run, so we took neither variation. A worker now asks for CUBIC, or Reno where that needs root, if and only if the
host's default is BBR. The price is BBR's short queues on a full link, which we have not measured.

Not built, because the same profile bounds what they could gain:
- One request for all of a task's files from one holder. Requests, replies and `open` together are under 0.2%, and a
  reducer has about one file on each holder anyway.
- Receiving into recycled pages. Clearing is 0.2 to 0.4%, and only a copy that no client can have mapped could be reused.
- `MSG_ZEROCOPY`. `sendfile` already copies nothing.
