//! `regrow-sim`: runs the core under random faults from many seeds, or replays one.

use std::{
    cell::Cell,
    panic,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use clap::Parser;

/// Runs the core on a simulated cluster under random faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// Run only this seed, and print all that the core hears and does
    #[arg(long)]
    replay: Option<u64>,
}

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let Arguments { seeds, from, threads, replay } = Arguments::parse();
    if let Some(seed) = replay {
        regrow_sim::fuzz::run(seed, true);
        return ExitCode::SUCCESS;
    }
    let Some(end) = from.checked_add(seeds) else {
        eprintln!("there are not {seeds} seeds from {from} on; give a smaller --from");
        return ExitCode::FAILURE;
    };
    panic::set_hook(Box::new(|panic| {
        println!("seed {}: {:.400}", SEED.get(), panic.to_string().replace('\n', " "));
    }));
    let [next, failed, saved, held, rebuilt] = [from, 0, 0, 0, 0].map(AtomicU64::new);
    let run_seeds = || {
        while let seed = next.fetch_add(1, Relaxed)
            && (from..end).contains(&seed)
        {
            SEED.set(seed);
            let Ok(history) = panic::catch_unwind(|| regrow_sim::fuzz::run(seed, false)) else {
                failed.fetch_add(1, Relaxed);
                continue;
            };
            saved.fetch_add(history.tasks_saved, Relaxed);
            held.fetch_add(history.tasks_held, Relaxed);
            rebuilt.fetch_add(history.rebuilds.len() as u64, Relaxed);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(run_seeds)));
    println!("{saved:?} tasks saved, {held:?} held at the gate, {rebuilt:?} rebuilt");
    println!("{failed:?} of {seeds} seeds failed; --replay SEED shows one");
    if failed.into_inner() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_that_would_run_no_seed_are_refused() {
        for flag in ["--threads", "--seeds"] {
            assert!(Arguments::try_parse_from(["regrow-sim", flag, "1"]).is_ok());
            assert!(Arguments::try_parse_from(["regrow-sim", flag, "0"]).is_err());
        }
    }
}
