# What the catalog records, and when it lets go

## The problem
Lineage must cost little for each file, a new leader must start at once however many files there are, and
nothing may be collected that a rebuild could need. These options were weighed on paper; only the chosen ones
were built. [metadata-scale.md](metadata-scale.md) has what they cost.

## A file's id is its place
An id could be a counter, with a record for each file that names its task and a list of inputs for each task.
A shuffle of M x R files then has M x R entries in those lists. Instead an id is (stage, task, output), and which
files a task reads is arithmetic on its stage's mappings. Lineage is one record for the stage and one for each
task. Ids are given when a job is submitted, so every attempt of a task writes the same ids, and workers tell
attempts apart by digest.

That last part removed a protocol. A worker knows a copy only by id *and* content, so it never has to be told that
a task was committed, and a losing attempt's output can never be served as the winner's.

## The leader loads stages, not files
Keeping every file that is not durable in RAM would make a failover as slow as reading ten million records. Reading
single records on demand would put the store inside every graph walk. A stage is the unit instead: it is loaded
with its ancestors when first touched, and walks stay in RAM. The price, which we underrated, is that a stage of
millions of files is loaded and collected in one go.

## References are counted by stage
Counting references for each file is exact, but a commit would then rewrite a record for each of its inputs. Each
stage instead counts the stages whose lineage crosses it, and lets go of its parents once every file of it that can
still be asked for is durable. It errs towards keeping: a job that reads one file of a large stage keeps all of that
stage's checkpoints until its own first cut.

## Orphans need no record
Logging each checkpoint upload before it starts would tell a new leader what to clean up, but an upload that was
given up can land after its clean-up, so a listing is needed anyway. So there is only the listing. An object's id
holds its leader's epoch, and only that leader can record it; one that is not recorded, ticketed or being written
never will be. Runtime files are the exception: workers remember that they are stored, so they are never collected.
