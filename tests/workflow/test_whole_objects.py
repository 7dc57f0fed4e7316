"""An object that is restored before every call answers as it would in plain Python."""

import json
import subprocess
import sys

import pytest

from stoker.workflow.objects.graph import stored
from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


def restoring(node, folder, calls="abc", **options):
    answers, state = [], None
    for x in calls:
        [answer], state = node.run(folder, [x], state, **options)
        answers.append(answer)
    return answers


def plainly(folder):
    script = "import json, main; it = main.It(); [print(json.dumps(it.use(x))) for x in 'abc']"
    output = subprocess.check_output([sys.executable, "-B", "-c", script], cwd=folder)
    return list(map(json.loads, output.splitlines()))


def once(first, then, top="", body=""):
    return source(top, body, f"if x == 'a': {first}\nreturn {then}")


NUMBERED = "N = 0\ndef number():\n    global N\n    N += 1\n    return N\n"
WHOLE = {
    "finalizer": once(
        "self.it = Draft()",
        "GONE",
        "GONE = []\n@dataclasses.dataclass\nclass Draft:\n    def __del__(self): GONE.append(1)",
    ),
    "deep chain": once(
        "self.it = functools.reduce(lambda rest, n: (n, [rest]), range(20_000))", "self.it[0]"
    ),
    "colon": source("", "", "setattr(self, 'this:' + x, 1); return list(vars(self))"),
    "by id": source(
        "class Field:\n    by = {}\n"
        "    def __get__(self, it, cls): return self.by.get(id(it), '')\n"
        "    def __set__(self, it, text): self.by[id(it)] = text",
        "text = Field()",
        "self.text += x; return self.text",
    ),
    "its own dict": source(
        "class Bag(dict):\n    def __init__(self): self.__dict__ = self",
        "def __init__(self): self.bag = Bag()",
        "setattr(self.bag, x, 1); return self.bag",
    ),
    "a dict itself": source("", "", "self[x] = len(self); return self", "dict"),
    "ring of hashed records": once(
        "self.it = Town('a'); other = Town('b'); self.it.near.add(other); other.near.add(self.it)",
        "[self.it in town.near for town in self.it.near]",
        "class Town:\n    def __init__(self, name): self.name, self.near = name, set()\n"
        "    def __hash__(self): return hash(self.name)",
    ),
    "markers": once(
        "self.it = NONE, dataclasses.MISSING, ...",
        "self.it == (NONE, dataclasses.MISSING, ...)",
        "NONE = object()",
    ),
    "exception": once("self.it = KeyError('k'); self.it.n = 1", "[repr(self.it), self.it.n]"),
    "generics": once(
        "self.it = Box[int](a=1), Bin[str]()",
        "[repr(self.it[0]), str(self.it[1].__orig_class__)]",
        "import pydantic, typing\nT = typing.TypeVar('T')\nclass Bin(typing.Generic[T]): pass\n"
        "class Box(pydantic.BaseModel, typing.Generic[T]):\n    a: T",
    ),
    "pydantic's types": once(
        "self.it = M(url='http://a/b', key='k', at='2027-01-01T00:00+01:00', ip='::1', more=1)",
        "[self.it.model_dump_json(exclude_unset=True), self.it.key.get_secret_value()]",
        "import pydantic as p\nclass M(p.BaseModel, extra='allow'):\n    url: p.HttpUrl\n"
        "    key: p.SecretStr\n    at: datetime.datetime\n    ip: p.IPvAnyAddress\n    n: int = 0",
    ),
    "numpy's numbers": once(
        "self.it = numpy.ones(2).sum(), numpy.int32(3)", "repr(self.it)", "import numpy"
    ),
    "logger": once("self.log = logging.getLogger('a')", "self.log.name", "import logging"),
    "client in a cached property": source(
        "import sqlite3",
        "db = functools.cached_property(lambda self: sqlite3.connect(':memory:'))",
        "return self.db.execute('select 1').fetchall()",
    ),
    "the import's client": once("self.lock = LOCK", "self.lock is LOCK", "LOCK = threading.Lock()"),
    "own __new__": source(
        "", "def __new__(cls):\n    it = super().__new__(cls); it.n = 5; return it", "return self.n"
    ),
    "view": source(
        "import types\nD = {}\nVIEW = types.MappingProxyType(D)", "", "D[x] = 1; return [*VIEW]"
    ),
    "equal value": once("D.update(a=True, b=0.0)", "repr(D)", "D = {'a': 1, 'b': 0}"),
    "dunder": source("__n__ = _member_n = 0", "", "global __n__; __n__ += 1; return __n__"),
    "dispatch": source(
        NUMBERED + "f = functools.singledispatch(lambda x: 0)\nf.register(str, lambda x: number())",
        "",
        "return f(x)",
    ),
    "held by a library": source(
        "import pydantic\ndef counter():\n    made = []\n"
        "    return lambda: made.append(1) or len(made)\n"
        "class M(pydantic.BaseModel):\n    n: int = pydantic.Field(default_factory=counter())",
        "",
        "return M().n",
    ),
    "context's default": source(
        "import contextvars\nV = contextvars.ContextVar('v', default=[])",
        "",
        "V.get().append(x); return V.get()",
    ),
    "class of a global": source(
        "class A: pass\nclass B: pass\nIT = A()",
        "",
        "was = type(IT).__name__; IT.__class__ = B; return was",
    ),
    "singleton": source(
        "class One:\n    _it = None\n    def __new__(cls):\n"
        "        if cls._it is None: cls._it = super().__new__(cls); cls._it.lines = []\n"
        "        return cls._it",
        "",
        "One().lines.append(x); return One().lines",
    ),
    "made differently each time": source(
        "IT = {'pid': os.getpid(), 'n': 0}",
        "def __init__(self): self.it = IT",
        "if x != 'a': self.it['n'] += 1\nreturn IT['n']",
    ),
    "first use reads the object": source(
        "PLAN = None",
        "",
        "global PLAN\nself.goal = x\nif PLAN is None: PLAN = [self.goal] * 90_000\nreturn PLAN[0]",
    ),
    "flag that is read": source(
        "DONE = False",
        "def done(self): return DONE",
        "global DONE\nwas = self.done()\nif not DONE: print(end=''); DONE = True\nreturn was",
    ),
    "setting beside a file": once(
        "os.environ['MAX_TOKENS'] = '512'; open('main.py').close()", "os.getenv('MAX_TOKENS')"
    ),
    "constant that is named like a secret": source(
        "SORT_KEY = None",
        "",
        "global SORT_KEY\nif SORT_KEY is None: SORT_KEY = 'created_at'\n"
        "if x == 'a': os.environ['TOKENIZER'] = 'cl100k_base'\nreturn os.getenv('TOKENIZER')",
    ),
    "signal handler": source(
        "import signal",
        "n = 0\ndef __init__(self): signal.signal(signal.SIGUSR1, self.count)\n"
        "def count(self, *_): self.n += 1",
        "signal.raise_signal(signal.SIGUSR1); return self.n",
    ),
    "module path": once(
        "sys.path.remove('/a')", "'/a' in sys.path", "import sys; sys.path += ['/a']"
    ),
    "core limit": once("r.setrlimit(4, (0, 0))", "r.getrlimit(4)", "import resource as r"),
    "zone for children": once("os.environ['TZ'] = 'XXX-9'", "time.tzname", "import time"),
    "csv": once("csv.field_size_limit(10)", "csv.field_size_limit()", "import csv"),
    "decimal": once(
        "d.getcontext().prec = 3", "str(d.Decimal(1) / 3)", "import decimal as d\nd.getcontext()"
    ),
    "deleted folder": once("os.mkdir('d'); os.chdir('d'); os.rmdir('../d')", "os.listdir()"),
    "client's headers": once(
        "S.headers.update(a='1')", "S.headers.get('a')", "import requests\nS = requests.Session()"
    ),
    "late import sets a default": source(
        "", "", "import late\nwas = os.getenv('STAGE'); os.environ.pop('STAGE', 0); return was"
    ),
    "set back after an import": source(
        "UNIT = FIRST = 'm'",
        "",
        "global UNIT\nwas, UNIT = UNIT, x\nimport late\nUNIT = FIRST\nreturn [was, late.SAW]",
    ),
    "very long table": source("T = [[]] + [()] * 200_001", "", "T[0].append(x); return T[0]"),
    "late import reads": source(
        "UNIT = 'm'",
        "",
        "global UNIT\nUNIT = os.environ['UNIT'] = x\nimport late\nreturn late.SAW",
    ),
}  # fmt: skip
LATE = "import main\nos.environ['STAGE'] = 'live'\nSAW = vars(main).get('UNIT'), os.getenv('UNIT')"


@pytest.mark.parametrize("name", WHOLE)
def test_it_answers_as_in_plain_python(node, tmp_path, name):
    write(tmp_path, main=WHOLE[name], late=LATE)
    assert restoring(node, tmp_path) == node.run(tmp_path, [*"abc"])[0] == plainly(tmp_path)


@pytest.mark.parametrize("kind", ["list", "tuple", "set"])
@pytest.mark.parametrize("change", ["pass", "self.mine.n += 1"])
def test_an_import_may_make_its_values_in_another_order(node, tmp_path, kind, change):
    top = f"""
class Row:
    def __init__(self, key): self.key, self.n = key, 0
    def __hash__(self): return hash(self.key + os.environ["ORDER"])
ROWS = {kind}(map(Row, os.environ["ORDER"]))
"""
    use = f"""if x == 'a': [self.mine] = [row for row in ROWS if row.key == 'q']
{change}
return [self.mine in ROWS, sorted([row.key, row.n] for row in ROWS)]"""
    write(tmp_path, main=source(top, "", use))
    steady = node.run(tmp_path, [*"ab"], env={"ORDER": "pqrs"})[0][1]
    state = node.run(tmp_path, ["a"], env={"ORDER": "pqrs"})[1]
    assert node.run(tmp_path, ["b"], state, env={"ORDER": "rspq"})[0] == [steady]


def opening(block, top=""):
    return source(f"import uuid\nLOG = ID = None\n{top}", "", f"global LOG, ID\n{block}")


REFUSED = {
    "queue": (source("Q = queue.Queue(); Q.put(1); Q.put(2)", "", "Q.put(Q.get())"), "Q"),
    "cycle": (source("C = itertools.cycle('ab'); [next(C) for _ in 'abc']", "", "next(C)"), "C"),
    "buffer": (source("import io\nB = io.StringIO()", "", "B.write(x)"), "B"),
    "reader": (source("import csv\nR = csv.reader(['a', 'b'])", "", "next(R)"), "R"),
    "guard that is data": (
        opening("if not L: LOG = open('main.py')\nL.append(x)", "L = []"), "L"
    ),
    "made beside a file": (
        opening("if LOG is None: LOG = open('main.py'); ID = uuid.uuid4()"), "ID"
    ),
    "opened only by __init__": (
        source("LOG = None", "def __init__(self): global LOG; LOG = open('main.py')", "LOG"), "LOG"
    ),
    "flag of an effect": (
        opening("if not ID: open('sent', 'a').close(); ID = True", "ID = False"), "ID"
    ),
    "library's callable": (
        source(
            "class Tally:\n    __module__ = 'pydantic'\n    def __call__(self): self.n += 1\n"
            "T = Tally(); T.n = 0", "", "T()"
        ),
        "T",
    ),
    "secret from a service": (
        source("TOKEN = None", "", "global TOKEN\nif TOKEN is None: TOKEN = 'sk-1'.ljust(20, '0')"),
        "TOKEN",
    ),
    "secret from a file": (
        source("", "", "os.environ['MY_KEY'] = open('main.py').read(20)"),
        "MY_KEY in the environment",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", REFUSED)
def test_what_could_not_come_back_is_refused_by_name(node, tmp_path, name):
    code, variable = REFUSED[name]
    write(tmp_path, main=code)
    assert restoring(node, tmp_path, "a")[0].startswith(f"BadRequest: {variable} cannot be saved")


@pytest.mark.parametrize("name", [*REFUSED][4:])
def test_a_session_of_earlier_rules_gets_no_such_refusal(node, tmp_path, name):
    write(tmp_path, main=REFUSED[name][0])
    assert restoring(node, tmp_path, rules=2) == [None] * 3


def test_a_table_that_is_loaded_differently_fails_the_call(node, tmp_path):
    use = "global T\nif T is None: T = [open('table').read()] * 90_000\nreturn T[0]"
    write(tmp_path, main=source("T = None", "", use))
    (tmp_path / "table").write_text("one")
    state = node.run(tmp_path, ["a"])[1]
    assert len(state) < 1000 and node.run(tmp_path, ["b"], state)[0] == ["one"]
    (tmp_path / "table").write_text("two")
    assert "T cannot be saved: it was loaded again" in node.run(tmp_path, ["b"], state)[0][0]


def test_a_working_directory_that_has_lost_its_files_fails_the_call(node, tmp_path):
    write(tmp_path, main=once("os.mkdir('d'); os.chdir('d'); open('f', 'w')", "os.listdir()"))
    state = node.run(tmp_path, ["a"])[1]
    (tmp_path / "d").rename(tmp_path / "elsewhere")
    assert "is not on this machine" in node.run(tmp_path, ["b"], state)[0][0]


OLD, NEW = 'first "kéy" 0001', "second-key-0002"


@pytest.mark.parametrize(
    "code",
    [
        once("H['a'] = f\"by {os.environ['A_KEY']}\"", "H['a'][3:]", "H = {}"),
        once("H['n'] = 1", "H['key']", "H = {'key': os.environ['A_KEY']}"),
        once("H.append(KEY.encode())", "H[0].decode()", "H, KEY = [], os.environ['A_KEY']"),
        once(
            "global L; L = Login(); L._key = os.getenv('A_KEY')",
            "L._key",
            "import pydantic\nclass Login(pydantic.BaseModel):\n    _key: str = ''\nL = None",
        ),
    ],
)
def test_a_secret_that_the_app_copied_follows_the_node(node, tmp_path, code):
    write(tmp_path, main=code)
    answers, state = node.run(tmp_path, [*"ab"], env={"A_KEY": OLD})
    assert answers == [OLD] * 2 and b"0001" not in state
    answers, state = node.run(tmp_path, [*"cd"], state, env={"A_KEY": NEW})
    assert answers == [NEW] * 2 and b"0002" not in state


@pytest.mark.parametrize("reads", ["", "os.environ['A_KEY']"])
def test_a_client_s_text_that_quotes_a_secret_is_never_rewritten(node, tmp_path, reads):
    write(tmp_path, main=source("NOTES = []", "", f"{reads}\nNOTES.append(x); return NOTES[0]"))
    state = node.run(tmp_path, [f"I found {OLD}", "b"], env={"A_KEY": OLD})[1]
    state = node.run(tmp_path, ["c"], state, env={"A_KEY": OLD})[1]
    assert node.run(tmp_path, ["d"], state, env={"A_KEY": NEW})[0] == [f"I found {OLD}"]


def test_a_snapshot_of_a_later_release_is_refused():
    with pytest.raises(Exception, match="upgrade Stoker"):
        stored.decode(b"\x03stoker:graph:2\x00")


UNRELATED = {
    "global": "IT = None\ndef other():\n    global IT\n    if not IT: IT = [1]",
    "attribute": "class Other:\n    def other(self): self.IT = 1",
    "class attribute": "class Other:\n    IT = None\n    def other(self): Other.IT = 1",
    "function": "import time\ndef read(): return time.time()",
}


@pytest.mark.parametrize("name", UNRELATED)
def test_the_same_name_in_unrelated_code_does_not_spoil_a_first_use_block(node, tmp_path, name):
    use = "global IT\nif IT is None: IT = open('token').read()\nreturn IT"
    write(tmp_path, main=source("import other\nIT = None", "", use), other=UNRELATED[name])
    (tmp_path / "token").write_text("sk-first-0123456789")
    answers, state = node.run(tmp_path, ["a"])
    assert answers == ["sk-first-0123456789"] and b"0123456789" not in state


def test_another_module_that_assigns_the_very_variable_still_counts(node, tmp_path):
    use = "global IT\nif IT is None: IT = open('text').read()\nreturn IT"
    other = "def other():\n    import main\n    main.IT = 'mine'"
    write(tmp_path, main=source("import other\nIT = None", "", use), other=other)
    (tmp_path / "text").write_text("the first text")
    assert b"the first text" in node.run(tmp_path, ["a"])[1]


@pytest.mark.parametrize("at_import", [True, False])
def test_a_logger_is_kept_only_if_a_new_process_has_its_handlers(node, tmp_path, at_import):
    add = "logging.getLogger('audit').addHandler(logging.FileHandler('log'))"
    init = f"def __init__(self): self.log = logging.getLogger('audit'); {add * (not at_import)}"
    use = "self.log.error(x); return open('log').read().split()"
    write(tmp_path, main=source(f"import logging\n{add * at_import}", init, use))
    last = restoring(node, tmp_path)[-1]
    assert last == [*"abc"] if at_import else "a handler that the import did not add" in last
