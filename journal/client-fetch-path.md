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
