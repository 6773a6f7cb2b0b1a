# Bugs that the checks found

## A worker could panic the leader with an attempt id that had not been issued

Found by the fuzzer (`reports`, case 521, within a few seconds). A `Hello` named a running attempt whose id the
leader had yet to issue. The leader adopted it, later issued the same id to another attempt, and panicked when one
of the two ended. No honest worker does this. The leader now adopts only ids that can have been issued.
Test: `an_attempt_whose_id_was_never_issued_is_not_adopted`.

## A job file could panic its client

Found by the fuzzer (`job-files`, case 6). `timeout = "18446744073709551615s 1000ms"` panics inside humantime 2.4,
which carries nanoseconds only when they are over a second, not exactly one. A timeout may now have ten digits.
Flags, a local cluster's plan and the settings in `init`'s request reached the same panic, and durations that parse
could still overflow a clock, so all now go through one parser (`duration.rs`). Tests: a case in
`a_mistake_is_an_error_that_says_where_it_is`, and `a_duration_past_all_clocks_is_bad_usage`.

## Six from an independent review

All were found by reading, and none has been seen in a running cluster. Each has a test that fails without its fix
(the first test could not compile against the old code, so that one was not tried).

- **A saved upload could be reported as not saved.** An overloaded leader gave "try again" as if it were the core's
  answer. To a commit, that answer means that the ticket is void, so a client whose first try had worked started over
  and was told that its own file "already exists". Overload is now a failure of the call, which is retried with the
  same token. Test: `a_call_that_overload_keeps_from_the_core_gets_no_answer`.
- **A deposed core could read the next leader's writes.** It runs for up to a tick after Raft has stepped down, and
  Raft went on applying entries beneath it. A `stat` of a path that the new leader had just saved would find the name
  but not the file, and panic. No answer could escape, but the process would exit, most likely just after a pause.
  Entries of a later term now wait until the old core has gone. Catching the panic would have been less code, but
  would hide real ones. Test: `a_deposed_core_never_sees_what_the_next_one_writes`.
- **`AddRecipe` had no token.** It looks idempotent, but a late try gave the name back to the older recipe after a
  newer one had been acknowledged, so later jobs would run the wrong program.
  Test: `a_late_try_does_not_give_a_name_back_to_an_older_recipe`.
- **A small request could stop all commits.** 600 stages that each specialise a 1 MB recipe, or many prefixes, make
  one log entry of more than the 512 MiB that a follower accepts, while heartbeats keep the leader in office. A job's
  records may now take 64 MiB. Test: `a_small_request_for_a_job_that_is_too_large_to_log_is_refused`.
- **An upload could be saved where nobody would look.** A worker that had served another cluster was given tickets
  from its `Hello` on, but writes under the old cluster's prefix until it has read its welcome.
  Test: `no_upload_goes_to_a_worker_that_may_still_write_for_another_cluster`.
- **`put` could poison a program for good**, by writing other bytes at `/.programs/HASH`, which cannot be removed.
  The client refuses that now. The leader cannot check, as it never sees the bytes.
  Test: a case in `a_short_stream_or_a_wrong_hash_saves_nothing`.

## A stuck core kept the leadership

Raft's heartbeats come from another thread, so a core that hung stopped the cluster for good. A watchdog now hands
the leadership over after 10 s with no progress, and ends the process after ten minutes. Exiting at once was simpler,
but work that is only slow would then kill each leader in turn, and rule 9 makes a restart cost more than a handover.
For the same reason a coordinator's patience doubles with each handover. The test hangs a real core on a full trace
pipe: `a_leader_whose_core_hangs_is_replaced_and_can_lead_again_when_it_wakes`. The exit has no test.

## Seven from the simulator

The first was found by `regrow-sim`, which runs the core under random clients and faults. Its first 20,000 seeds found
nothing, because they were too gentle: 3 reruns a seed, and hardly a worker short of memory. With larger tasks, slower
links and up to 60 faults, 113 of 4,000 seeds met this bug. The others break no promise, so no oracle saw them: they
showed as collapses in `./dev bench marlow`. Each named test was seen to fail without its fix.

- **A saved file could be lost for good.** A task that reads one file through two inputs, as a self-join does, had it
  counted twice. Its first run was let through, since the size of its outputs was not known. Its rebuild was then "too
  big for any worker". Inputs are now counted once. Test: `a_file_that_a_task_reads_twice_takes_its_memory_once`.
- **Every queued job started at once.** While the first trial ran, slots were free, so all 64 jobs began. Each then ran
  on a slot or two, so stages were narrow and charges high, and the link could not keep up: four times the run time at
  the scale of `pipelines`. Runs that wait now count as claims on slots.
  Test: `the_slots_that_a_trial_leaves_free_do_not_start_every_queued_job`.
- **A shuffle piled onto one worker.** All its tasks leaned to the holder of the largest input, and placement ignored
  memory. Seven jobs on 400 workers were enough to spill 0.5 GB/s. A run now leaves a crowded worker for an emptier one.
  Test: `a_shuffle_spreads_over_the_cluster_rather_than_spill_from_one_worker`.
- **Room was made twice.** A task was sent before the drops that made room for it, so its worker said that it was short,
  and as much was evicted again: this time live files, and the cuts that jobs were counting on. This alone was the
  difference between a p99 slowdown of 3.1 and of 1.1 in a rush. The drops now go first.
  Test: `room_is_made_before_a_task_is_sent_so_that_it_is_not_made_twice`.
- **One huge cut kept the link from everyone.** A cut of 640 GB held it for over five minutes while 178 jobs reached
  their gates. Cuts now go in instalments. Test: `one_huge_cut_does_not_keep_the_link_from_other_jobs`.
- **A job's next cut was evicted before durable files were**, though losing one file of it means saving another cut,
  often five times the size. It now goes last, largest first. No test of its own: the benchmark shows it.
- **`status` overstated what would suffice**, by about ten times, since it counted the cuts of young jobs, which have few
  to choose from and would never be saved. It now counts cuts that were due. No test of its own.

To see whether the oracle can fail, seven faults were planted in the core, one at a time. Seeds that caught each, of 100:
a gate 5% too lax, 41; widths one too high, 31; recorded objects taken for orphans, 92; copies known by id alone, 9; held
outputs never dropped, 6; tokens forgotten, 86; quarantine ignored, none (but 6 of 1,500, and one of the stories).

## Small results were evicted, and reading them ran their shuffle again

Found by `./dev bench pressure`, whose outputs were right but took 30 s to read. See [eviction.md](eviction.md).
Test: `the_small_results_of_a_shuffle_that_does_not_fit_are_saved_rather_than_regrown`.

## What a rebuild needed was evicted first, or while its worker was silent

Found by `./dev bench recovery`: a first read of 2.47 budgets, and 2.66 times the minimum of reruns. See
[recovery-order.md](recovery-order.md).
Tests: `the_durable_file_that_a_rebuild_would_start_from_outstays_deleted_ancestors`, and `scenarios/silence.rs`.

## A result that was never saved widened its stage

Found by the auditor of `./dev bench recovery`: three files at 1.001 budgets. The leader took a stage for four
tasks wide, counting an attempt that was never saved; the auditor counts only saved ones, and found three. Either
reading of "really ran at once" can be defended, so the leader now takes the safer one. Only the auditor checks it.

## A host that cannot pin approved recipes without a trial

Found by an independent review. Its worker skips the trial, and the leader took the success for a verdict. So
`date` ran once there and was trusted to lineage everywhere. Rebuilds were sent there too, only to be turned away.
Workers now say whether they can pin; trials and reruns go to those that can, and only a pinned run approves.
Tests: `end_to_end/unpinned.rs`.

## Code could pass for a parameter

Found by an independent review. `bash +e -c`, `sh -c {in}` with no inputs, `flock x sh -c`, `java -cp /program/x.jar`
and `perl -I /program/lib` all hid from the check that their `args` were code, so `date` inherited the approval of
`cat`. Options are now read as each interpreter reads them, wherever in the command it stands.
Test: `code_for_an_interpreter_never_inherits_the_approval_of_other_code`.

## Three things that a task could see differently in its rebuild

Found by an independent review, by reading. `ulimit -u` followed the task's process limit, which a rerun doubles.
`SEEK_HOLE` found the holes of an input that was made here, and none in a fetched copy. And the kernel starts a large
file mapping at a huge page on ext4 but not on a plain tmpfs, so addresses depended on where a restored runtime lay.
Test: `nothing_that_a_task_can_look_at_differs_in_its_rebuild`.

## The heap limit was wrong both ways

Found by an independent review. Shared anonymous memory and `memfd` were not counted, and pages that forked children
share were counted once for each: five processes around 100 MiB broke a limit of 200 MiB. The cheap counters are now
only an upper bound, and pages are counted when that passes the limit. Tests: `end_to_end/limits.rs`.

## A trial took a limit for other bytes

Found by an independent review, by reading. The changed schedule traps every write, so on a busy machine it could
reach the time limit when the usual one did not, and an honest recipe was refused for depending on thread order.
Changed runs now have a rerun's looser limits, and reaching those is reported as a limit.
Test: `a_limit_that_only_a_trials_changed_run_reaches_is_not_taken_for_other_bytes`.

## Audits needed two idle workers, and ignored a rerun that failed

Found by an independent review. One worker with many spare slots never audited. And a rerun that exits with an
error cannot regrow its files either, but quarantined nothing. Tests: `end_to_end/quarantine.rs`.

## Python's fork server did not run

Found by an independent review. It and `multiprocessing.Manager` need a Unix socket with a name, which the tracer now
serves. Test: `python-fork-server-and-manager` in the corpus.

## An upload that was damaged on the way failed for good

Found by the fault run (seed 4, once in 2.2 million operations), while bytes to the workers were being corrupted. The
worker read a nonsense length for the upload's next piece and answered `Invalid`, so the client gave up, although
another try would have worked. Nothing wrong was saved. A stream that makes no sense now gives a retryable error.
Test: `a_put_that_breaks_off_or_lies_leaves_nothing`.

## A full worker made the leader visit all its copies for each task

Found by `bench metadata` at 6 million files, where eviction took 80% of the leader's core. It cost time and no
answer, so the benchmark is its only test. [metadata-scale.md](metadata-scale.md) has this and the other bottlenecks.

## A coordinator whose disk was full aborted instead of exiting with its error

Found by a 30-minute fault run (seed 2194138097), as a violation of **NoCrash**. The coordinator printed its error and
returned from `main`, and then died with `pthread lock: Invalid argument`, which is RocksDB using a mutex that the
exit had destroyed. It now ends with `_exit`. The race is too rare to test for, but its cause is not: under
`LD_DEBUG` the loader says when it runs destructors. Test:
`a_coordinator_whose_disk_is_full_says_so_and_exits_without_running_destructors`.

## A worker with other storage could make a file "durable" where nobody else could read it

Known from reading, and until now only a warning in the README. Comparing addresses would not do: one store may have
several, and `localhost` or an unmounted disk puts two behind one. So the first worker leaves an empty object with a
random name, the *mark*, and the log records the first mark that it is shown. A worker looks for that mark before its
first write in a session and **after every write**, which costs one `HEAD` an object. Checking once would have missed
storage that is swapped under running workers. A mark with a fixed name and a random body was the first idea; it needs
a conditional write, which not every S3 has, and its `GET` would queue behind the throttle.

A worker that never saw the mark is retired, since it could get no task past the gate. One that did see it stays and
only refuses to write, because after a wipe its copies may be all that is left. `regrow check --adopt` takes another
storage. At first it did so whatever that lacked, which was a new way to lose data: the log would still have called
the lost runtime files durable, and new tasks would have relied on them. Now it must lack nothing. Not caught: a full *copy* of the bucket, which has the mark too, and an older state
of it (`regrow check` finds what that lacks). Tests: `wrong_storage.rs`.

## One batch could be too large to replicate, or take too long to make

Known from reading: a job that ends removes all its temporary paths at once, and 4 million of 1 KiB are 4 GiB, where
a message to a follower held 512 MiB. Looking for other ways found that limits on requests could never be enough. One
task may save 65,536 paths, the gate may release any number of tasks at once, and a batch takes 256 requests, each of
which may be a 64 MiB job. So there are two fixes.

- **The coordinator cuts every commit into entries of 4 MiB**, whatever the core wrote, and applies them with the last.
  Cutting between writes and applying each part would have been less code, but a new leader would find half a job.
  The parts wait in the state itself, so that snapshots and restarts need to know nothing of them.
  Tests: `a_request_that_writes_more_than_a_message_holds_...` (with the followers' limit now at 64 MiB like every
  other), `a_commit_in_parts_is_applied_whole_...`, `the_parts_of_a_core_that_was_deposed_...`.
- **A job's paths go 4,096 to a batch** (`endings.rs`), since a core that spends ten seconds on them is deposed, and so
  would its successor be. The job shows as running until they are gone, so whoever sees it end can reuse them.
  Test: `a_job_with_many_paths_to_remove_ends_in_steps_...`.

The same search found three messages with no bound in bytes: a page of 1,000 recipes of 1 MiB, which made `recipe ls`
fail for good (`more_recipes_than_a_message_holds_are_all_listed`); 64 commands to a worker, which broke its session
(`large_commands_are_sent_in_messages_that_a_worker_accepts`); and a run of drops, now cut at 4,096 files.

## `up` undid `members`

A local cluster's plan kept its first coordinators, so a later `up` started one that had been removed and told clients
and workers nothing of its replacement. `members` now writes the plan and `client.toml`, and stops the node that left.
Test: `up_again_starts_the_coordinators_that_members_left_and_knows_the_one_it_added`.

## Removing a job's paths while it ended could crash the leader

Found in review, by asking what two changes of the same day did to each other. A job's paths go in steps, from a list
made when it stopped. A large stage is collected in steps too, and is still loaded while its last tasks are already
forgotten. If a client removed the paths first, the list came to a forgotten file and the core panicked. Each change was
right alone, and no seed has both a stage of thousands of files and such a removal. Every other place that comes to a
file by its id was then read, and asks whether it is there.
Test: `a_client_may_remove_the_paths_that_an_ending_job_has_yet_to`.

## A leader that stood still could take a stage for wider than it was

Found in review, by asking whether lanes could overstate a width. They cannot, but the leader's clock could. It moves by
at most half a second at once, so that a leader that was paused does not blame its workers for the silence. Widths were
measured by that same clock. After a pause of 1.2 s, two tasks of 0.6 s that had run in turn in **one slot** seemed to
have run at once, and a file's exposure was given as 1.8 s where it was 2.4 s: rule 1 was at the mercy of a pause. The
simulator could not show it, since its leader's clock skips nothing.

The core is now told how much time its clock leaves out, and adds that back for widths alone. Not counting the attempts
that were under way in a stall would have been less code, but one stall would then have made a stage of long tasks
narrow for good. Test: `tasks_that_ran_in_turn_while_the_leader_was_paused_do_not_widen_their_stage`.

## A reader could be told to try again, and not that the recipe had given other bytes

`a_rebuild_that_differs_is_never_served_...` failed once on an overloaded machine, and then once in 48 runs on two cores.
The first guess, that spare bandwidth had made the file durable before it was lost, was wrong. A rebuild that is given up
starts afresh at the client's next try. If the client's patience ran out before that one had failed too, its last error
said only that the file was being regrown. A wait for a rebuild now names the quarantine of its recipe.
Test: `a_reader_whose_last_try_meets_a_fresh_rebuild_...`.

## One large write took a worker past its memory

Found by the fault run, within two minutes of its load being given outputs of up to 11 MiB: a worker of 32 MiB held
1.067 times that, where 1.05 is allowed. A worker watches its tasks and pauses one that outgrows its reservation. But
only a kill interrupts a `write` to a tmpfs, so a task that writes its whole result in one call, as `fs::write` or Python's
`write` does, was paused when it had finished. That does not shrink with the worker's size: the call may be 2 GiB. It
had been measured only against `dd bs=2M`, and the old load wrote nothing over 700 KiB outside one drill.

Now a pinned task's `write` or `pwrite` of over 2 MiB is trapped. Within its reservation it goes straight on; beyond
it, the worker first reserves what the call will add to the file. The task cannot tell whether it waited. Not taken: a
hard `size=` or `RLIMIT_FSIZE`, which a task would see, and larger first estimates, which would have passed this load
and bounded nothing. **Not fixed:** unpinned tasks, which have no tracer, and `writev`, `fallocate` and mappings. Those
are still only watched. Tests: `one_large_write_does_not_begin_until_there_is_room_for_all_of_it`,
`large_writes_ask_first_for_the_memory_...`.

Review found that the filter compared only the low half of the length, so a write of exactly 4 GiB, or 8, passed for an
empty one. Test: `a_write_of_exactly_4_gib_asks_first_too`.

## Cancelling a large job could keep the leader busy for hours

Found because the fuzzer did not stop when its time was up. It reports only panics, so a case that took minutes had
passed as any other. The runs that wait for one lost file were a list, and each that left searched all of it: with
millions of tasks and one shared input, that is the square. They are an ordered set now. The runs that wait for a
worker's memory had the same flaw, which took a worker that lied about its slots to reach. Sending a task
also sums over its worker's attempts, so one that claimed billions of slots kept the leader busy for minutes. The leader now
uses at most 1,024 of a worker's slots, and that case, with its millions of tasks, takes a minute in all. The fuzzer still sets no deadline for a case.
Test: `the_runs_of_the_largest_stage_can_stop_waiting_for_one_file_one_by_one`.

## A damaged message between coordinators was believed

Found within 15 seconds of first fuzzing those messages, through relays between three real coordinators. One that still
parsed went straight to Raft, which trusts its peers, and it panicked in every one of 11 short runs, always when it looked
up the first entry to apply. Damaged writes inside an entry would have reached a follower's state the same way, unseen.
Only TCP's checksum stood in between. Now each message ends with a checksum of its own, and a damaged one counts as lost:
100 cases had no panic. **Not fixed:** a sender that has the token and the cluster's id, and lies under a right checksum, can
still do this. Raft does not tolerate liars. Test: `damaged_messages_between_coordinators_panic_none`.

## A damaged request or reply was believed, too

Known since the last bug, and never seen in a run. The checksum had gone only into a copy of the codec for coordinators, so
a client's request, a worker's report or a data frame relied on TCP's 16 bits. One flipped bit in a path still parses, and
names another file. Now the one codec and the data frames have the checksum, and the copy is gone. The copy refused with
`InvalidArgument`, which Raft retries but a client does not, so it is `DataLoss` now. A checksum would also have stopped
nearly all of the port fuzzer's damage short of the parser, so that now damages some messages before they get theirs.
Tests: `a_control_message_with_any_one_bit_flipped_is_refused_as_lost`, `a_data_frame_with_any_one_bit_flipped_is_refused`.

## A Python task ran with its modules' default settings

Found in review, by comparing tasks with local calls. After `tuned.configure(rate=7)`, a task that called `tuned.price(2)`
imported the module afresh and used a rate of 1. It passed its trial, since it was wrong in the same way each time. Only a
scalar that the recipe itself read as `module.NAME` was carried over. Now the names in all the user's code that the function
can reach are collected, and the data of those names in stored modules, their classes and their objects is set again in the
task. Carrying all of a module's data would have been simpler, but would store a password that the task never reads. Paths
near the module are left out, since `__file__` differs in the task. `decimal`'s precision was lost likewise, and a module
edited since its import silently ran the new code, which now warns. **Not fixed:** state in other kinds of object, and in
libraries. Tests: the "settings" and "decimals" cases of `test_a_task_gives_what_a_call_does_and_each_run_the_same_recipe`.

## A move through fsspec lost a file, and a transaction its text

Found in review. In a bucket that allows overwrites, `mv("d/", "d/z/")` copied `d/x` over `d/z/x` before it copied that, and
reported success. A move is now planned first, and refused if a target is another of its sources or targets. And a text file
still open at the end of a transaction was saved empty, since its text waited in Python's wrapper; that now writes through.
Tests: `test_a_move_that_would_write_over_one_of_its_own_files_moves_nothing`,
`test_a_transaction_saves_all_the_text_of_a_file_that_is_still_open`.

## A GET that raced an overwrite was a 503

A test of racing conditional writes failed once under load, and passed when run again. A writer that never pauses made
it fail every time: the old file's copies go as soon as its name does, and the gateway passed on the client's "open it
again" although it had sent nothing yet. It now opens the key again. No wrong byte was served. A large GET that has begun
still breaks off if its key is overwritten, since the leader does not know of readers.

## A token that could only read could remove a file

Found by reading the rights against what each request changes, and then tried. A file kept `until-consumed` loses its path
when the last task that reads it is saved, whoever's task that is. Submission asked only for `read` on inputs, so a reader's
job removed a path that its owner's next job had yet to read. Now such an input takes `write` wherever its stage writes. The
check is on the planned job, so it covers paths, prefixes and stages alike. Not counting that job as a consumer would have
taken a second count on every file. Test: `a_job_cannot_use_up_a_file_that_its_owner_may_only_read`.

## A token that could only write could test guesses at a file's bytes

Found in the same review. A write on condition of a digest was refused with "has changed" if the digest was wrong, and with
"already exists" if it was right, and changed nothing either way. So a short or guessable file in a drop box could be read
by trying each value. That condition now takes `read`, when the upload begins and at its commit.
Test: `a_token_that_may_only_write_cannot_test_guesses_at_a_files_bytes`.

## A coordinator that was started by hand left its folder open to every user

Workers, durable storage and `up` create theirs with mode 700. A coordinator took the umask's, so any user of the machine
could read every path, and every recipe's command and environment. A folder that exists keeps its mode.
Test: `a_new_folder_is_closed_to_other_users`.

## A client's read could consume a file

Found by an independent review. Clients that wait for a lost file are counted among its readers, so that it is not evicted
before they get it, and an `until-consumed` path goes when its last reader does. So if tasks read only other files of its stage,
a client's read removed it, even under a token that may only read. Now the path goes only once a task has been among them.

## A node that was ready and then was not

A test of the health checks failed once under heavy load: just after two coordinators woke from a pause, a node was ready, and
at the next request was not. **The test did not say which node, and 40 tries did not repeat it.** By reading, a leader counted as
ready for exactly as long as it held office: too long after a pause, and not at all once an election began, while its followers
stayed ready. Now it is ready for 2 s after it last heard from a majority. The test is unchanged. A worker or the gateway may
truly lose its leader in an election, so that may have been the cause instead. No answer about files depends on any of this.

## A budget that could be logged but not read back

`regrow budget` refuses more than 1,000 years, and so does the reader of the catalog, but the request itself did not. The fuzzer
sent a longer one, and then no leader could start. The leader now refuses it.
Test: `a_budget_too_long_to_read_back_does_not_stop_the_next_leader`.

## Two that the last reading found

- **`regrow certificates` replaced the authority's key if `ca.pem` was missing,** as it is when someone moves that file to a
  client. It now keeps the key, and makes `ca.pem` again from it.
- **A job of 35 KB took the leader from 39 MB to 2.5 GB.** Its 1,000 stages named one recipe of 50,000 words, which counted
  once towards the job's limit and was copied for each stage, at submission and again in every lineage. The copies are now
  shared, each use counts, and a lineage shows the first 4 KiB of a command. The fuzzer's jobs are too small to have met this.

## A dead node's port could go to another cluster

A Python test could not restart a coordinator: "Address already in use". Other clusters were starting beside it. A port was
claimed only while some launcher had its cluster open, and after `up --detach` none has, so that is the likely cause. Launchers now
take ports in blocks of 32 that are wholly free, so a cluster's living nodes keep the others' ports. A cluster that is all down
can still lose one.

## A client waited for five minutes on a worker that had lost power

Found by the last run on 11 VMs, as two reads from Python with no answer after 120 s; 20 other calls took 20 to 185 s. Durable
storage was paused, so relays and uploads were waiting, and then the workers lost power and were back within a second.
A client that hears nothing asks on a new connection whether the worker lives, and waits on if so ([client-silence.md](client-silence.md)).
The new worker said yes. The old connection had nothing to send, so nothing ever reset it. A killed process resets its
connections, so no run on one machine could show this, and earlier runs on VMs had no limit on a native call. Callers now
set TCP's keep-alive. No byte was wrong or lost.
