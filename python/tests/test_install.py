"""`pip install .` and the README's Python pipeline, from the README's text; other interpreters."""

import contextlib
import os
import shutil
import sys
from pathlib import Path

import pytest
from scripts import python, run, write

import regrow

ROOT = Path(__file__).parents[2]
CLEAN = {"PYTHONPATH": "", "REGROW_CONFIG": ""}
PIPELINE = """
    import sys, regrow
    def make(outputs):
        {body}
        outputs[0].write_text(str(sys.version_info[:2]))
    try:
        regrow.submit(regrow.recipe({options})(make).stage(output=["/b/{name}"])).wait()
        print(regrow.Client().read("/b/{name}") == str(sys.version_info[:2]).encode())
    except regrow.Error as error:
        print(type(error).__name__, error)
"""


def pipeline(name, body="pass", options=""):
    return PIPELINE.format(name=name, body=body, options=options)


def readme(language):
    section = (ROOT / "README.md").read_text().split("\n## From Python\n")[1].split("\n## ")[0]
    blocks = section.split("```")[1::2]
    return "".join(it.removeprefix(f"{language}\n") for it in blocks if it.startswith(language))


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    """The `bin` of a virtual environment of the `python3` on the PATH, such as pyenv's."""
    venv = tmp_path_factory.mktemp("venv")
    is_recent = run("python3", "-c", "import sys; print(sys.version_info >= (3, 11))") == "True\n"
    run("python3" if is_recent else sys.executable, "-m", "venv", venv, **CLEAN)
    offline = {"PIP_NO_INDEX": 1, "PIP_FIND_LINKS": ROOT / "target/wheels"}
    script = f". {venv}/bin/activate\n{readme('sh')}"
    run("sh", "-ec", script, cwd=ROOT, **CLEAN, **offline)
    return venv / "bin"


@contextlib.contextmanager
def up(binary, folder):
    """The environment of a client of a plain `regrow up`."""
    environment = CLEAN | {"XDG_STATE_HOME": folder}
    try:
        run(binary, "up", "--detach", "--workers=1", "--coordinators=1", **environment)
        yield environment
    finally:
        run(binary, "down", **environment)


def test_pip_installs_the_native_command_and_a_typed_package(installed, tmp_path):
    assert (installed / "regrow").read_bytes()[:4] == b"\x7fELF"
    assert run(installed / "regrow", "--version").startswith(f"regrow {regrow.__version__}\n")
    use = """
        import regrow
        from pathlib import Path
        @regrow.recipe
        def f(outputs: list[Path], day: int) -> None: ...
        size: int = regrow.Client().stat("/b/k").size
        job: regrow.Job = regrow.submit(f.stage(params={"day": 1}))
        f([], day="not a number")  # type: ignore[arg-type]
    """
    write(tmp_path, {"use.py": use})
    where = f"--python-executable={installed}/python"
    python("-m", "mypy", "--strict", where, "use.py", cwd=tmp_path, **CLEAN)


def test_the_readmes_pipeline_runs_as_it_is_written(installed, tmp_path):
    assert len(readme("python").splitlines()) <= 15
    shutil.copy(ROOT / "LICENSE", tmp_path)
    write(tmp_path, {"first.py": readme("python")})
    # The environment is not activated, so the package must find its own command.
    printed = run(installed / "python", "first.py", cwd=tmp_path, **CLEAN, PATH="/usr/bin:/bin")
    assert int(printed) == (ROOT / "LICENSE").read_text().lower().split().count("the") > 0


def test_the_installed_command_starts_a_cluster_that_runs_its_own_packages(installed, tmp_path):
    with up(installed / "regrow", tmp_path) as environment:
        printed = run(installed / "python", "-", stdin=pipeline("k", "import tqdm"), **environment)
    assert printed == "True\n"


def test_another_cluster_runs_plain_functions_and_names_the_flags_for_packages(installed, tmp_path):
    with up(ROOT / "target/release/regrow", tmp_path) as environment:
        plain = run(
            sys.executable, "-", stdin=pipeline("k"), XDG_STATE_HOME=tmp_path, REGROW_CONFIG=""
        )
        needy = run(installed / "python", "-", stdin=pipeline("l", "import tqdm"), **environment)
    assert plain == "True\n"
    assert needy.startswith("Invalid") and f"--runtime {installed.parent}/lib/" in needy


def test_a_worker_elsewhere_that_does_not_allow_the_packages_gets_the_same_remedy(
    installed, cluster, tmp_path
):
    lines = cluster.config.read_text().splitlines()
    afar = cluster.dir / "afar.toml"
    afar.write_text("\n".join(line for line in lines if not line.startswith("cluster_dir")))
    printed = run(installed / "python", "-", stdin=pipeline("m"), PYTHONPATH="", REGROW_CONFIG=afar)
    assert f"--runtime {installed.parent}/lib/" in printed and "`regrow worker`" in printed


def test_a_recipe_may_name_the_workers_interpreter(cluster):
    assert python("-", stdin=pipeline("n", "import tqdm", "python=sys.executable")) == "True\n"


def test_a_worker_with_another_version_of_python_says_so(cluster):
    pretend = "\n    import sys, regrow; sys.implementation.cache_tag = 'cpython-399'"
    printed = python("-", stdin=pretend + pipeline("o"))
    assert (
        "this recipe was made by Python" in printed and os.path.realpath(sys.executable) in printed
    )
