//! The program that every task of a check runs:
//!
//! ```text
//! regrow-check-operator steady|wild SALT[,SALT]... TASK SIZE_MAX ROUNDS INPUT... -- OUTPUT...
//! ```
//!
//! It fails unless each input is a whole [`Blob`], works for `ROUNDS`, and writes blobs that follow
//! from all it was given. When `wild`, it also stirs in the processor's own random numbers, which no
//! sandbox can pin. The salt is repeated only to make a job's description large.

use std::{fs, hint::black_box};

use anyhow::{Context, Result, bail, ensure};
use regrow_check::blob::{Blob, mix};

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, salts, task, size_max, rounds, files @ ..] = &arguments[..] else {
        bail!("too few arguments");
    };
    let salt = salts.split(',').next().unwrap_or_default();
    ensure!(salts.split(',').all(|copy| copy == salt), "the salt's copies differ");
    let divide = files.iter().position(|word| word == "--").context("there is no `--`")?;
    let read = |path: &String| {
        Blob::recognize(&fs::read(path)?).with_context(|| format!("{path} holds wrong bytes"))
    };
    let inputs = files[..divide].iter().map(read).collect::<Result<Vec<_>>>()?;
    // Sleeping would not do: a task's clock is not the real one.
    (0..rounds.parse()?).fold(0, |value, _: u64| mix(black_box(value)));
    let salt = salt.parse::<u64>()? ^ if mode == "wild" { hardware_random() } else { 0 };
    for (output, path) in (0..).zip(&files[divide + 1..]) {
        let blob = Blob::derive(salt, task.parse()?, output, &inputs, size_max.parse()?);
        fs::write(path, blob.bytes())?;
    }
    Ok(())
}

fn hardware_random() -> u64 {
    let value: u64;
    // SAFETY: it writes one register. The sandbox hides the feature, so there is no asking first; a
    // processor without it ends the task.
    unsafe { std::arch::asm!("rdrand {}", out(reg) value, options(nomem, nostack)) };
    value
}
