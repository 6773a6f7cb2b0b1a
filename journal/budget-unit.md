# The unit of the budget

## The problem
The requirements bound a rebuild by "a configured budget, such as 10 minutes of original job time", and do not
say what job time is when a stage has a hundred tasks. The choice decides whether the promise can be kept at
all, since only 1 byte in 17.5 can be made durable.

## Options

| unit | a stage of 100 tasks of 30 s costs | what follows |
|---|---|---|
| Sum of task times | 3,000 s | Over the budget by itself, so every shuffle must be checkpointed: about ten times what the link absorbs (early experiments). |
| Critical path | 30 s | Cheap, but it bounds nothing: a million tasks that first ran ten at a time would count as one. |
| Wall time of the stage | 30 s and its waits | A stall raises exposure, which closes the gate, which is a stall. |
| **`max(longest task, sum / width)`** | 30 s if they ran at once, 300 s if ten did | The time that the stage really took, without its waits. |

We took the last. Width is the most of the stage's tasks that really ran at once, capped by `budget_slots`, so
a rebuild never costs more than `budget x budget_slots` task-seconds, and an operator who wants the plain sum
sets `budget_slots = 1`. Exposure assumes that *all* memory is lost. That is pessimistic for any real failure,
but it means that no crash or eviction can raise it, so it is checked once, at the gate, and never again.

On the first traced run of `pipelines` (24 jobs, 1,245 stages, 32 workers on a busy machine) the mean stage had a
longest task of 136 ms, a charge of 203 ms, and a sum of 801 ms. So the sum would have needed four times as many
cuts even for these narrow stages.

That run also showed something we had not expected: stages ran only 57% as wide as they had tasks. **The scheduler
sets the charge.** One that interleaves many jobs makes each stage narrow, and so dear, which is one reason why the
oldest job goes first and a job's stages go in order.

## Knowing the width without a shared clock
A width that is too high understates exposure, so the leader needs a lower bound on it.

- *Count the tasks that the leader has sent and not heard back from.* Wrong: a task may be queued behind another,
  or have finished with its result still on the way.
- *Compare workers' timestamps.* Then a skewed clock changes an answer, which rule 8 forbids.
- **Use only durations.** The leader knows when it sent the task and when it heard the result. The worker says how
  long the task waited and ran. So it was certainly running from `heard - ran` to `sent + waited + ran`. Those spans
  are shorter than the truth by one commit and one round trip, and their overlap is the width (`graph/width.rs`).

Width only grows as a stage runs, and a run time is frozen when it is first recorded, so a file's exposure only falls.

## Working it out cheaply
The exact figure is a walk over tasks, which for a shuffle touches every mapper. The gate first walks stages, taking
every saved task of each as needed. That is an upper bound, and costs about 20 steps. It makes the exact walk only
when the bound is over the budget, so no task is held because of the approximation. This matters most at
`budget_slots = 1`, where the bound on a one-to-one chain of N tasks is N times too high. `stat` is always exact.
