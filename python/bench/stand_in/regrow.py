"""Takes the package's place for the baseline, so that queries.py is the same file on both sides.

It only notes how stages are chained. It imports nothing, and so costs a plain task nothing.
"""


class Stage:
    def __init__(self, function, inputs, outputs=1, output=None, params=None):
        self.function, self.inputs, self.outputs = function, inputs, outputs
        self.output, self.params = output, params or {}


def recipe(function):
    function.stage = lambda *inputs, **options: Stage(function.__name__, inputs, **options)
    return function


def one_to_one(source):
    return "one-to-one", source


def shuffle(source):
    return "shuffle", source


def gather(source):
    return "gather", source


def broadcast(source):
    return "broadcast", source
