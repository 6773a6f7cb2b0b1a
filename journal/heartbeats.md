# Heartbeats only in silence

`bench scale` missed its bar for the growth of the leader's CPU for a task, from 100 workers to 996: 1.76 against 1.5.
A thousand idle workers cost the leader 0.17 of a core, 85 µs for each heartbeat and its answer, which is as much as a
task costs it. Most of that is the kernel's wake-ups, so a cheaper message would not have helped.

Leaving heartbeats out while other messages flow had been turned down once, because skipping a tick of a fixed timer
lets a silence grow to two periods. That was a fault of the timer, not of the idea. A worker now sends a heartbeat one
period after it **last spoke or last heard**, whichever was earlier. No silence in either direction is longer than
before, so the leader's rules for a late or dead worker are unchanged. `status` would have shown stale memory for busy
workers, so once a period a message that is leaving anyway carries that figure, and gets no answer.

Not tried, since each gives up some margin: a longer period in large clusters, and answering every other heartbeat.

Alternately, on the shared machine, with a load of 60 to 150 from other work:

| | growth | µs a task at 100 workers | at 996 | tasks a second at 996 |
|---|---|---|---|---|
| before | 1.38, 1.55, 1.80 | 81, 69, 71 | 112, 107, 128 | 5,820, 4,038, 2,724 |
| after | **1.07, 1.25, 1.46** | 80, 81, 74 | 86, 102, 108 | 5,652, 3,910, 3,924 |

One more run of the new code, with a profiler attached, gave 1.19. No run had a false death or a failed job, and the
largest idle worker had 17.4 to 18.8 MiB.

Not all of the way from 1.76 is this change. Launches had become cheaper meanwhile, and the more tasks run in a second,
the more of them share the heartbeats: the "before" runs fall in that order. The noise is as large as the gain, and the
figure at 100 workers was no better, if anything worse. An idle cluster costs what it did.
