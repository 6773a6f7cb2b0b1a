//! Which words of a command are bundled.

use std::{fs, os::unix::fs::symlink};

use regrow_client::{ErrorKind, Program};
use tempfile::TempDir;

fn project() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    for name in ["tool", "sort", "x.sh", "x.awk", "lib/deep/a.py", "lib/x.sh", "venv/bin/pip"] {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, name).unwrap();
    }
    symlink("/bin/sh", folder.path().join("venv/bin/python")).unwrap();
    folder
}

fn program(project: &TempDir, line: &str) -> Program {
    Program { base: project.path().to_owned(), ..Program::new(line.split(' ')) }
}

#[test]
fn local_programs_and_scripts_are_bundled_and_nothing_else_is() {
    let project = project();
    for (line, expected) in [
        ("./tool x.sh", "/program/tool x.sh"),
        ("tool", "/program/tool"),
        ("lib/../tool", "/program/tool"),
        ("sort x.sh", "sort x.sh"),
        ("/bin/sh ./x.sh x.awk", "/bin/sh /program/x.sh x.awk"),
        ("sh -e -o pipefail x.sh", "sh -e -o pipefail /program/x.sh"),
        ("sh -ec x.sh", "sh -ec x.sh"),
        ("sh {in} x.sh", "sh {in} x.sh"),
        ("awk -v a=1 -f x.awk x.sh", "awk -v a=1 -f /program/x.awk x.sh"),
        ("not-installed-here x.sh", "not-installed-here x.sh"),
    ] {
        let (recipe, uploads) = program(&project, line).resolve().unwrap();
        assert_eq!(recipe.command.join(" "), expected);
        let bundled = expected.matches("/program/").count();
        assert_eq!((recipe.bundle.len(), uploads.len()), (bundled, bundled), "{line}");
    }
}

#[test]
fn a_program_in_the_recipes_runtime_keeps_its_path_even_if_it_is_a_link() {
    let project = project();
    let (runtime, bundle) = (vec!["venv".into()], vec!["lib".into()]);
    let program = Program { runtime, bundle, ..program(&project, "venv/bin/python x.sh") };
    let (recipe, _) = program.resolve().unwrap();
    assert_eq!(recipe.command[0], project.path().join("venv/bin/python").to_str().unwrap());
    assert_eq!(Vec::from_iter(recipe.bundle.keys()), ["lib/deep/a.py", "lib/x.sh", "x.sh"]);
}

#[test]
fn a_missing_file_a_clash_of_names_and_a_loop_of_links_are_refused() {
    let project = project();
    symlink("..", project.path().join("venv/bin/loop")).unwrap();
    for (line, bundled) in [("./gone", "lib"), ("sh x.sh", "lib/x.sh"), ("sh", "venv"), ("", "lib")]
    {
        let program = Program { bundle: vec![bundled.into()], ..program(&project, line) };
        assert_eq!(program.resolve().unwrap_err().kind, ErrorKind::Invalid, "{line}");
    }
}
