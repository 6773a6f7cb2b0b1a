//! The names that a task sees its files under, and its command line with those names filled in.
//!
//! Both are part of every recipe's meaning: a change here changes what old lineage rebuilds.

use regrow_core::TaskSpec;
use regrow_sandbox::{INPUTS, OUTPUTS};

/// The name in `/in` of a task's `position`th file from its stage's `input`th input.
pub(super) fn input_name(input: usize, position: usize) -> String {
    format!("{input:03}-{position:06}")
}

/// The name in `/out` of one of a task's outputs.
pub(super) fn output_name(output: u32) -> String {
    format!("{output:06}")
}

/// The task's program and arguments.
pub(super) fn expand(spec: &TaskSpec) -> Vec<String> {
    let words = spec.recipe.with_arguments(&spec.arguments);
    words.iter().flat_map(|word| expand_word(spec, word)).collect()
}

fn expand_word(spec: &TaskSpec, word: &str) -> Vec<String> {
    if let Some((values, "")) = leading_placeholder(spec, word) {
        return values;
    }
    let (mut expanded, mut rest) = (String::new(), word);
    while let Some(brace) = rest.find('{') {
        expanded += &rest[..brace];
        let (text, after) = match leading_placeholder(spec, &rest[brace..]) {
            Some((values, after)) => (values.join(" "), after),
            None => ("{".to_owned(), &rest[brace + 1..]),
        };
        expanded += &text;
        rest = after;
    }
    vec![expanded + rest]
}

/// The values of the placeholder that `text` starts with, and the text after it.
fn leading_placeholder<'a>(spec: &TaskSpec, text: &'a str) -> Option<(Vec<String>, &'a str)> {
    let (name, after) = text.strip_prefix('{')?.split_once('}')?;
    let input_paths = |input: usize| {
        (0..spec.inputs[input].len()).map(move |at| format!("{INPUTS}/{}", input_name(input, at)))
    };
    let output_path = |output| format!("{OUTPUTS}/{}", output_name(output));
    let values = match name.split_at(name.find(|c: char| c.is_ascii_digit()).unwrap_or(name.len()))
    {
        ("task", "") => vec![spec.attempt.task.index.to_string()],
        ("tasks", "") => vec![spec.tasks.to_string()],
        ("in", "") => (0..spec.inputs.len()).flat_map(input_paths).collect(),
        ("out", "") => (0..spec.outputs).map(output_path).collect(),
        ("in", input) => {
            input_paths(input.parse().ok().filter(|&at| at < spec.inputs.len())?).collect()
        }
        ("out", output) => vec![output_path(output.parse().ok().filter(|&at| at < spec.outputs)?)],
        _ => return None,
    };
    Some((values, after))
}
