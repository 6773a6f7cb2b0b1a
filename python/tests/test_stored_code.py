"""What users really write becomes a recipe that works, and is the same recipe in every run."""

import textwrap

import pytest
from scripts import python, write

# Appended to a program that defines the recipe `f`. There is no `if __name__` on purpose.
SUBMIT = """
import os as _os
_path = f"/code/{_os.urandom(8).hex()}"
try: regrow.submit(f.stage(output=[_path])).wait()
except regrow.TaskFailed as failed: print(failed)
else: print(regrow.Client().lineage(_path)[0].recipe, bytes(regrow.Client().read(_path)).decode())

"""

PROGRAMS = {
    "helpers, globals and recursion": """
        STOP = {"the", "a", "of", frozenset({"x", "y", "z"})}
        def even(n): return n == 0 or odd(n - 1)
        def odd(n): return n != 0 and even(n - 1)
        def result(): return even(10), len(STOP), "of" in {"of", "in", "at"}, LATER
        LATER = [1, 2]
    """,
    "closures that share a variable": """
        def counter():
            count = 40
            def up():
                nonlocal count
                count += 1
            def fact(n): return n * fact(n - 1) if n else 1
            return up, lambda: count, fact
        up, get, fact = counter()
        def result():
            before = get(); up()
            return get() - before, fact(5)
    """,
    "dataclasses, enums and named tuples": """
        import abc, collections, dataclasses, enum, pickle, typing
        T = typing.TypeVar("T")
        class Colour(enum.Enum):
            RED = 1
        class Base(abc.ABC, typing.Generic[T]):
            @abc.abstractmethod
            def area(self): ...
            def describe(self): return f"area {self.area()}"
        @dataclasses.dataclass(frozen=True)
        class Square(Base[int]):
            side: int
            colour: Colour = Colour.RED
            tags: list[str] = dataclasses.field(default_factory=list)
            def area(self): return self.side ** 2
            @property
            def text(self): return super().describe()
            @classmethod
            def unit(cls): return cls(1)
        class Row(typing.NamedTuple):
            key: str
        Pair = collections.namedtuple("Pair", "a b")
        DEFAULT = Square(3)
        def result():
            copy = pickle.loads(pickle.dumps(Square.unit()))
            return DEFAULT.text, dataclasses.asdict(DEFAULT), copy, Row("k"), Pair(1, 2)
    """,
    "decorators, caches, locks and loggers": """
        import contextlib, functools, logging, re, threading
        log, lock, WORD = logging.getLogger("app"), threading.Lock(), re.compile("[a-z]+")
        def twice(inner):
            @functools.wraps(inner)
            def outer(*arguments): return 2 * inner(*arguments)
            return outer
        @twice
        def one(): return 1
        @functools.cache
        def fib(n): return n if n < 2 else fib(n - 1) + fib(n - 2)
        @contextlib.contextmanager
        def seven(): yield 7
        @regrow.recipe
        def other(outputs): return "another recipe"
        binary = functools.partial(int, base=2)
        def result():
            log.info("hello")
            with lock, seven() as n:
                return one(), fib(80), n, binary("101"), WORD.findall("a1b"), other([])
    """,
    "single dispatch and the precision of decimals": """
        import decimal, functools
        decimal.getcontext().prec = 5
        @functools.singledispatch
        def third(n): return third(decimal.Decimal(n))
        @third.register
        def _(n: decimal.Decimal): return n / 3
        def result(): return third(1)
    """,
    "submodules and installed packages": """
        import concurrent.futures, os.path, xml.dom.minidom
        import numpy as np, pyarrow as pa, pyarrow.parquet
        from numpy.linalg import norm
        WEIGHTS = np.arange(4.0)
        def result():
            pa.parquet.write_table(pa.table({"x": WEIGHTS}), sink := pa.BufferOutputStream())
            with concurrent.futures.ThreadPoolExecutor(2) as pool:
                total = sum(pool.map(float, WEIGHTS))
            drawn = int(np.random.default_rng(1).integers(100))
            tag = xml.dom.minidom.parseString("<a/>").firstChild.tagName
            return total, float(norm(WEIGHTS)), drawn, tag, os.path.sep, sink.getvalue()[:4].hex()
    """,
    "modules and packages beside the script": """
        import shop.prices
        from beside import Money, double
        def result():
            from loose.inner import late
            return shop.prices.total(), double(4), Money(3), late.VALUE
    """,
    "a module's setting that the script changed": """
        import far, shop.prices
        far.N = 10
        def result(): return far.N, shop.prices.total()
    """,
    "settings that only a module's own code reads": """
        import numpy, tuned
        from tuned import price
        tuned.configure(rate=7)
        tuned.EXTRA["fee"] = 100
        tuned.Limits.TOP = 9
        tuned.MIXED["level"] = 2
        tuned.words()
        tuned.options.unit = "EUR"
        tuned.WEIGHTS = numpy.arange(3)
        tuned.rounded = lambda n: -n
        @tuned.handler
        def late(): return tuned.MODE
        tuned.MODE = "strict"
        def result(): return price(2), tuned.Limits().clip(50), tuned.describe(), tuned.words()
    """,
    "settings of a module that the function itself imports": """
        import far, shop.tax
        far.N, shop.tax.RATE = 10, 11
        def result():
            import far as near
            from shop.tax import RATE
            return near.N, RATE
    """,
    "data frames and expressions as globals": """
        import duckdb, pandas as pd, polars as pl
        RATES, DOUBLE = pd.DataFrame({"k": ["a", "b"], "x": [1, 2]}), pl.col("x") * 2
        def result():
            rates = RATES
            total = duckdb.sql("select sum(x) from rates").fetchall()
            return total, pl.from_pandas(RATES).select(DOUBLE).rows()
    """,
}
NEIGHBOURS = {
    "beside.py": """
        import dataclasses, regrow
        from regrow import Stage
        @dataclasses.dataclass
        class Money:
            cents: int
        def double(n): return 2 * n
        def divide(n):
            return 1 / n
        @regrow.recipe
        def imported(outputs): outputs[0].write_text(repr(Money(double(21))))
        STAGE: Stage | None = imported.stage()
    """,
    "shop/__init__.py": "from .tax import RATE",
    "shop/tax.py": "RATE = 2",
    "shop/prices.py": "from . import RATE\ndef total():\n import far\n return far.N * RATE",
    "far.py": "N = 3",
    "tuned.py": """
        import functools, os, re, types
        RATE, EXTRA, HANDLERS, WEIGHTS, MODE = 1, {}, [], [0], "lax"
        HERE, SECRET = os.path.dirname(__file__), os.environ.get("PYTHONHASHSEED")
        options = types.SimpleNamespace(unit="USD")
        handler = HANDLERS.append
        class Limits:
            TOP = 1
            def clip(self, n): return min(n, self.TOP)
        def configure(rate):
            global RATE
            RATE = rate
        MIXED, _is_ready, _pattern = {"level": 1, "folder": HERE}, False, None
        def words():
            global _is_ready, _pattern
            if not _is_ready:
                _is_ready, _pattern = True, re.compile("[a-z]")
            return _pattern.findall("a" * MIXED["level"]), MIXED["folder"] == HERE
        def connect(): return SECRET
        def rounded(n): return n
        @functools.lru_cache(0)
        def rate(): return RATE
        def price(n, extra=EXTRA): return rounded(n * rate() + extra.get("fee", len(EXTRA)))
        def describe():
            is_here = os.path.exists(HERE + "/tuned.py")
            return options.unit, int(sum(WEIGHTS)), [it() for it in HANDLERS], is_here
    """,
    "loose/inner/late.py": "VALUE = 'no __init__.py'",
}
WRITE_RESULT = """
@regrow.recipe
def f(outputs): outputs[0].write_text(repr(result()))
"""


def run_script(folder, text, files=NEIGHBOURS, **environment):
    write(folder, {**files, "main.py": f"import regrow\n{textwrap.dedent(text)}{SUBMIT}"})
    return python(folder / "main.py", **environment)


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_task_gives_what_a_call_does_and_each_run_the_same_recipe(cluster, tmp_path, name):
    program = textwrap.dedent(PROGRAMS[name]) + WRITE_RESULT
    first = run_script(tmp_path / "here", program, PYTHONHASHSEED=1)
    moved = f"# Elsewhere, lower down, and beside other code.\nunused = object()\n{program}"
    assert run_script(tmp_path / "there", moved, PYTHONHASHSEED=2) == first
    # And once more, now that its modules come from .pyc files.
    called, *_ = run_script(tmp_path / "here", f"{program}print(repr(result()))").splitlines()
    assert run_script(tmp_path / "here", program) == first
    assert first.strip().split(" ", 1)[1] == called


def test_any_change_to_what_a_function_uses_is_a_new_recipe(cluster, tmp_path):
    program = "from beside import double\nN = 1\ndef result(): return double(N) + 0" + WRITE_RESULT
    edited = {"beside.py": "def double(n): return 5 * n"}
    runs = [
        run_script(tmp_path / "0", program),
        run_script(tmp_path / "1", program.replace("N = 1", "N = 2")),
        run_script(tmp_path / "2", program.replace("+ 0", "+ 1")),
        run_script(tmp_path / "3", program, edited),
    ]
    recipes, results = zip(*map(str.split, runs), strict=True)
    assert results == ("2", "4", "3", "5") and len(set(recipes)) == 4


def test_a_module_that_was_edited_since_its_import_is_warned_of(cluster, tmp_path):
    program = """
        import beside, pathlib, warnings
        warnings.showwarning = lambda message, *_: print(message)
        def result(): return beside.double(1)
    """
    edit = 'it = pathlib.Path(beside.__file__); it.write_text(it.read_text().replace("2 *", "3 *"))'
    program = textwrap.dedent(program) + WRITE_RESULT
    assert "reload" not in run_script(tmp_path, program)
    assert "reload" in run_script(tmp_path, program + edit)


def test_a_recipe_can_be_imported_or_be_in_a_package_that_is_run(cluster, tmp_path):
    assert "Money(cents=42)" in run_script(tmp_path, "from beside import imported as f")
    main = "import regrow\ndef result():\n from .tax import RATE\n return RATE"
    write(tmp_path, {"shop/__main__.py": main + WRITE_RESULT + SUBMIT})
    assert python("-m", "shop", cwd=tmp_path).endswith(" 2\n")


def test_a_traceback_names_the_users_module(cluster, tmp_path):
    program = "import beside\ndef result(): return beside.divide(0)" + WRITE_RESULT
    printed = run_script(tmp_path, program)
    assert f'File "{tmp_path}/main.py", line 3, in result\n    def result():' in printed
    assert f'File "{tmp_path}/beside.py", line 9, in divide\n    return 1 / n' in printed


def test_a_module_that_submits_when_it_is_imported_is_told_what_to_do(cluster, tmp_path):
    eager = {"eager.py": "import regrow\nregrow.Client()\nN = 1"}
    program = "import eager\ndef result(): return eager.N" + WRITE_RESULT
    assert 'if __name__ == "__main__"' in run_script(tmp_path, program, eager)


def test_included_files_and_variables_reach_the_task(cluster, tmp_path):
    program = """
        import os, pathlib
        @regrow.recipe(include=[pathlib.Path(__file__).with_name("rates.csv")], env={"UNIT": "%"})
        def f(outputs):
            rate = pathlib.Path(__file__).with_name("rates.csv").read_text()
            outputs[0].write_text(rate + os.environ["UNIT"])
    """
    assert run_script(tmp_path, program, {"rates.csv": "19"}).endswith(" 19%\n")


def test_an_included_package_brings_its_data(cluster, tmp_path):
    files = {"sql/__init__.py": "", "sql/q.sql": "select"}
    program = """
        import importlib.resources, sql
        @regrow.recipe(include=sql.__path__)
        def f(outputs):
            outputs[0].write_text((importlib.resources.files(sql) / "q.sql").read_text())
    """
    assert run_script(tmp_path, program, files).endswith(" select\n")
    assert "include=[" in run_script(tmp_path, program.replace("sql.__path__", "[]"), files)


def test_a_task_imports_nothing_heavy(cluster, tmp_path):
    program = "import sys\ndef result(): return sorted(sys.modules)" + WRITE_RESULT
    loaded = set(eval(run_script(tmp_path, program).split(" ", 1)[1]))
    assert not loaded & {"regrow._native", "site", "typing", "inspect", "cloudpickle", "traceback"}


@pytest.mark.parametrize("arguments", [["-i"], ["-"]])
def test_the_repl_works_though_it_keeps_no_source(cluster, arguments):
    typed = f"import regrow\nresult = lambda: 6 * 7\n{WRITE_RESULT}\n{SUBMIT}"
    assert python(*arguments, stdin=typed).endswith(" 42\n")


def test_a_notebook_cell_is_the_same_recipe_each_time_and_shows_its_lines(cluster, tmp_path):
    cells = ["import regrow", "def result():\n    return 12 // N", WRITE_RESULT, "N = 4", SUBMIT]
    cells += [*cells[1:], "N = 0", SUBMIT]
    shell = "from IPython import InteractiveShell\nshell = InteractiveShell.instance()\n"
    shell += f"for cell in {cells!r}: shell.run_cell(cell, store_history=True).raise_error()"
    first, again, failure = python("-", stdin=shell, IPYTHONDIR=tmp_path).split("\n", 2)
    assert first == again and first.endswith(" 3")
    assert "line 2, in result\n    return 12 // N" in failure
