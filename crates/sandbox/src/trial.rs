//! Trials: finds out whether a program's output depends on something that is pinned, and on what.

use std::fmt;

use crate::{Cause, Pins};

const CAUSES: [Cause; 6] = [
    Cause::Clock,
    Cause::Randomness,
    Cause::Addresses,
    Cause::Identity,
    Cause::DirectoryOrder,
    Cause::Schedule,
];

/// Why a recipe is not deterministic. As text it names the cause and the fix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Two runs with the same pins differed.
    NotRepeatable,
    /// Changing any one of these changes the output. Empty if only several together do.
    DependsOn(Vec<Cause>),
}

/// Tries a program that gave `first` with `pins`, and says why it must be refused, if it must.
///
/// `run` runs it again, on the same inputs and with empty outputs, with the pins that it is given.
/// It returns what there is to compare, such as the [`crate::Status`] and the outputs' digests: a
/// run that fails has given something different, and is not an `Err`. A program that passes is run
/// once, and one that does not at most eight times.
pub fn trial<Outcome: PartialEq, E>(
    pins: &Pins,
    first: &Outcome,
    mut run: impl FnMut(&Pins) -> Result<Outcome, E>,
) -> Result<Option<Refusal>, E> {
    // Whatever would make a run with the same pins differ does so in this run as well.
    if run(&pins.changing(&CAUSES))? == *first {
        return Ok(None);
    }
    if run(pins)? != *first {
        return Ok(Some(Refusal::NotRepeatable));
    }
    let mut causes = Vec::new();
    for cause in CAUSES {
        if run(&pins.changing(&[cause]))? != *first {
            causes.push(cause);
        }
    }
    Ok(Some(Refusal::DependsOn(causes)))
}

impl Cause {
    fn name_and_fix(self) -> (&'static str, &'static str) {
        match self {
            Self::Clock => (
                "the clock",
                "pass the date as an argument, and leave times out of the output (gzip -n, tar --mtime)",
            ),
            Self::Randomness => (
                "random numbers",
                "give the generator a fixed seed, and sort what comes out of hash tables and sets",
            ),
            Self::Addresses => (
                "memory addresses",
                "do not print, hash or order by pointers, or read memory that was never written",
            ),
            Self::Identity => {
                ("process ids, inode numbers or the host's name", "leave them out of the output")
            }
            Self::DirectoryOrder => ("the order in which a folder is listed", "sort the names"),
            Self::Schedule => (
                "the order in which its threads or processes run",
                "collect their results in a fixed order, or sort them",
            ),
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotRepeatable => formatter.write_str(
                "the output differs between two identical runs, most likely because of an \
                 instruction such as RDRAND; have the program check CPUID before using it",
            )?,
            Self::DependsOn(causes) if causes.is_empty() => formatter.write_str(
                "the output depends on some mix of the clock, random numbers, addresses, process \
                 ids and the order of threads; make it depend only on its inputs and arguments",
            )?,
            Self::DependsOn(causes) => {
                for (index, (name, fix)) in causes.iter().map(|it| it.name_and_fix()).enumerate() {
                    let start = if index == 0 { "the output" } else { "; it also" };
                    write!(formatter, "{start} depends on {name}; {fix}")?;
                }
            }
        }
        formatter.write_str("; or run it with --no-lineage")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict on a made-up program, and how many runs it took.
    fn judge(mut program: impl FnMut(&Pins) -> u32) -> (Option<Refusal>, u32) {
        let (pins, mut runs) = (Pins::new(1), 0);
        let first = program(&pins);
        let verdict = trial(&pins, &first, |pins| {
            runs += 1;
            Ok::<_, ()>(program(pins))
        });
        (verdict.unwrap(), runs)
    }

    #[test]
    fn a_deterministic_program_costs_one_more_run() {
        assert_eq!(judge(|_| 7), (None, 1));
    }

    #[test]
    fn a_refusal_names_the_cause_and_the_fix() {
        let refusal = judge(|pins| pins.changes(Cause::Clock).into()).0.unwrap();
        assert!(refusal.to_string().starts_with("the output depends on the clock; pass the date"));
    }

    #[test]
    fn a_program_that_never_repeats_is_not_blamed_on_a_pin() {
        let mut counter = 0..;
        assert_eq!(judge(|_| counter.next().unwrap()), (Some(Refusal::NotRepeatable), 2));
    }
}
