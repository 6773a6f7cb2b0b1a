//! Tells a stage's parameters from code. A recipe is tried once for all values of its parameters,
//! so an argument that an interpreter would run must be part of the recipe, or `sh -c date` would
//! inherit the approval of `sh -c cat`.

use super::Recipe;

/// Programs whose code is given once, by a flag or as the first plain word. Later words are data.
const INTERPRETERS: &[&str] = &[
    "sh", "bash", "dash", "zsh", "ksh", "python", "pypy", "awk", "gawk", "mawk", "sed", "perl",
    "ruby", "node", "php", "lua", "Rscript", "tclsh", "java", "jq",
];
/// Programs that may run any of their words.
const RUNNERS: &[&str] = &[
    "env", "xargs", "nice", "nohup", "timeout", "time", "stdbuf", "busybox", "find", "parallel",
    "make", "sqlite", "duckdb", "go", "cargo",
];
/// Those of the interpreters that take more code after their first.
const CUMULATIVE: &[&str] = &["sed", "perl", "ruby", "node", "lua"];

impl Recipe {
    /// Whether the program might run any of a stage's `arguments` as code.
    pub fn would_run(&self, arguments: &[String]) -> bool {
        let fixed: Vec<_> = self.command.iter().take_while(|word| *word != "{args}").collect();
        let Some(program) = fixed.first() else { return true };
        let name = program.rsplit('/').next().unwrap_or_default();
        let name = name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
        if !INTERPRETERS.contains(&name) {
            return RUNNERS.contains(&name);
        }
        let gives_code = |pair: &[&String]| {
            let is_first = std::ptr::eq(pair[0], *program);
            pair[1].starts_with("/program/")
                || !pair[1].starts_with('-') && (is_first || is_code_flag(pair[0]))
        };
        !fixed.windows(2).any(gives_code)
            || CUMULATIVE.contains(&name) && arguments.iter().any(|word| word.starts_with('-'))
    }
}

fn is_code_flag(word: &str) -> bool {
    let is_short = word.starts_with('-') && !word.starts_with("--");
    word == "-jar" || is_short && word.ends_with(['c', 'e', 'f', 'm', 'E'])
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
    }

    #[test]
    fn data_for_a_program_is_a_parameter() {
        assert!(!would_run("sort -o {out} {in}", "-k2"));
        assert!(!would_run("sh -c cat sh", "7"));
        assert!(!would_run("python3 -u /program/clean.py", "--day 7"));
    }
}
