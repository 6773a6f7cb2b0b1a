//! Tells a stage's parameters from code. A recipe is tried once for all values of its parameters,
//! so an argument that an interpreter would run must be part of the recipe, or `sh -c date` would
//! inherit the approval of `sh -c cat`.

use super::Recipe;

/// A family of programs whose code is the first word that is neither an option nor its value.
/// Later words are data.
struct Interpreter {
    names: &'static [&'static str],
    /// Options that are followed by a word which is not code. Long ones are all taken to be.
    with_value: &'static [&'static str],
    /// How the options start that give it more code after its first.
    more_code: &'static [&'static str],
}

#[rustfmt::skip]
const INTERPRETERS: &[Interpreter] = &[
    Interpreter {
        names: &["sh", "ash", "bash", "rbash", "dash", "zsh", "ksh", "mksh", "csh", "tcsh", "fish"],
        with_value: &["-o", "+o", "-O", "+O", "-eo", "-uo", "-euo", "-exo", "-euxo"],
        more_code: &[],
    },
    Interpreter { names: &["python", "pypy"], with_value: &["-W", "-X"], more_code: &[] },
    Interpreter {
        names: &["awk", "gawk", "mawk", "nawk"],
        with_value: &["-F", "-v", "-W"],
        more_code: &["-f", "-e", "-E", "-i", "-W", "--"],
    },
    Interpreter { names: &["java"], with_value: &["-cp", "-classpath", "-p"], more_code: &[] },
    Interpreter { names: &["jq"], with_value: &["-L"], more_code: &[] },
    Interpreter {
        names: &["sed", "perl", "ruby", "node", "nodejs", "php", "lua", "luajit", "Rscript", "julia", "tclsh"],
        with_value: &["-I", "-C", "-d", "-l", "-r"],
        more_code: &["-"],
    },
];
/// The long options of `jq` that are followed by a name as well as a value.
const WITH_TWO_VALUES: &[&str] = &["--arg", "--argjson", "--rawfile", "--slurpfile"];
/// Programs that may run any of their words.
const RUNNERS: &[&str] = &[
    "env", "xargs", "nice", "nohup", "timeout", "time", "stdbuf", "busybox", "find", "parallel",
    "make", "sqlite", "duckdb", "go", "cargo", "flock", "setsid", "taskset", "ionice", "chrt",
    "prlimit", "uv", "deno", "bun", "R",
];

impl Recipe {
    /// Whether the program might run any of a stage's `arguments` as code. A wrong yes costs a
    /// trial. A wrong no, as for a script that calls `eval`, costs only the trial's warning: the
    /// task is still pinned.
    pub fn would_run(&self, arguments: &[String]) -> bool {
        let fixed = self.command.split(|word| word == "{args}").next().unwrap_or_default();
        let Some(program) = fixed.first() else { return true };
        // Any program may be a wrapper, and hand the rest of its words to an interpreter.
        let mut words = fixed.iter().enumerate();
        match words.find_map(|(at, word)| Some((at, Interpreter::named(word)?))) {
            Some((at, interpreter)) => interpreter.would_run(&fixed[at + 1..], arguments),
            None => {
                RUNNERS.contains(&name_of(program))
                    || arguments.iter().any(|word| Interpreter::named(word).is_some())
            }
        }
    }
}

impl Interpreter {
    fn named(word: &str) -> Option<&'static Self> {
        INTERPRETERS.iter().find(|interpreter| interpreter.names.contains(&name_of(word)))
    }

    fn would_run(&self, fixed: &[String], arguments: &[String]) -> bool {
        let adds_code = |word: &String| self.more_code.iter().any(|start| word.starts_with(start));
        !self.has_code(fixed) || arguments.iter().any(adds_code)
    }

    fn has_code(&self, fixed: &[String]) -> bool {
        let mut values_to_come = 0;
        for word in fixed.iter().map(String::as_str) {
            values_to_come = match word {
                _ if WITH_TWO_VALUES.contains(&word) => 2,
                _ if self.with_value.contains(&word) => 1,
                _ if word.starts_with("--") => u8::from(word != "--" && !word.contains('=')),
                _ if word.starts_with(['-', '+']) => 0,
                _ if values_to_come > 0 => values_to_come - 1,
                // It stands for no word at all in a task that has no inputs.
                "{in}" => 0,
                _ => return true,
            };
        }
        false
    }
}

/// A program's name, without its folder and its version.
fn name_of(program: &str) -> &str {
    let name = program.rsplit('/').next().unwrap_or_default();
    name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '.')
}

#[cfg(test)]
mod tests {
    use super::*;

    fn would_run(command: &str, arguments: &str) -> bool {
        let words = |text: &str| text.split(' ').map(String::from).collect::<Vec<_>>();
        Recipe { command: words(command), ..Recipe::default() }.would_run(&words(arguments))
    }

    #[test]
    fn code_for_an_interpreter_is_never_a_parameter() {
        assert!(would_run("sh -c", "date"));
        assert!(would_run("/bin/bash -ec {args} bash {out}", "date"));
        assert!(would_run("python3.11 -W ignore", "-c pass"));
        assert!(would_run("sed -e s/a/b/", "-e edate"));
        assert!(would_run("env A=b", "date"));
        assert!(would_run("{args}", "date"));
        assert!(would_run("java -cp /program/all.jar", "Main"));
        assert!(would_run("awk -f /program/lib.awk", "-f /program/date.awk"));
        assert!(would_run("jq --arg day 7", "now"));
        assert!(would_run("/program/wrapper sh -c", "date"));
        assert!(would_run("/program/wrapper", "sh -c date"));
    }

    #[test]
    fn data_for_a_program_is_a_parameter() {
        assert!(!would_run("sort -o {out} {in}", "-k2"));
        assert!(!would_run("sh -c cat sh", "7"));
        assert!(!would_run("python3 -u /program/clean.py", "--day 7"));
        assert!(!would_run("timeout 60 python3 /program/clean.py", "--day 7"));
        assert!(!would_run("awk -F , {print} {args} {in}", "day=7"));
        assert!(!would_run("jq -r .[$day]", "--arg day 7"));
        assert!(!would_run("java -cp /program Main", "7"));
    }
}
