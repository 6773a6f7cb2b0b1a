//! The program that the tasks of `io` run: it writes files of a known pattern, or checks one.

#[path = "../io/pattern.rs"]
mod pattern;

use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [verb, label, size, outputs @ ..] if verb == "write" => {
            Ok(pattern::write_files(outputs, label.parse()?, size.parse()?)?)
        }
        [verb, label, size, input, output] if verb == "check" => {
            pattern::check_file(input.as_ref(), label.parse()?, size.parse()?)?;
            Ok(std::fs::write(output, "right\n")?)
        }
        _ => Err("usage: regrow-pattern write LABEL SIZE OUT... | check LABEL SIZE IN OUT".into()),
    }
}
