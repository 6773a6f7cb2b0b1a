# Bugs that the checks found

## A worker could panic the leader with an attempt id that had not been issued

Found by the fuzzer (`reports`, case 521, within a few seconds). A `Hello` named a running attempt whose id the
leader had yet to issue. The leader adopted it, later issued the same id to another attempt, and panicked when one
of the two ended. No honest worker does this. The leader now adopts only ids that can have been issued.
Test: `an_attempt_whose_id_was_never_issued_is_not_adopted`.

## A job file could panic its client

Found by the fuzzer (`job-files`, case 6). `timeout = "18446744073709551615s 1000ms"` panics inside humantime 2.4,
which carries nanoseconds only when they are over a second, not exactly one. A timeout may now have ten digits.
Flags and nodes' own files still reach the same panic, but only an operator writes those.
Test: a case in `a_mistake_is_an_error_that_says_where_it_is`.
