"""Only resources are left out of a snapshot. Data is saved or refused, wherever it is kept."""

import pytest

import stoker
from tests.workflow.objects import Process, is_empty
from tests.workflow.test_objects import ITEM, answers, plain_answers, source

STORE = "class Store:\n    def __init__(self): self.lines, self.log = [], open('/dev/null', 'a')\n"
MODEL = "class Model:\n    def __init__(self, name=''): self.name, self.weights = name, [0.5] * 9\n"
LIBRARY = "import logging, numpy, prometheus_client, requests\n"


def in_a_global(first, use, top=""):
    return source(f"{top}\nIT = {first}", "", f"global IT\n{use}")


def of_a_library(body):
    """Makes a class `Thing` that seems to be installed."""
    return f"class Thing:\n    __module__ = 'pytest'\n    {body}\n"


SAVED = {
    "best": in_a_global("None", "if IT is None or x < IT: IT = x\nreturn IT"),
    "last": in_a_global("None", "was = ''\nif IT: was = IT\nIT = x\nreturn was"),
    "flag": in_a_global("False", "if IT: return 'again'\nIT = True\nreturn 'first'"),
    "flag of a greeting": in_a_global(
        "False", "if not IT: IT = True; LINES.append('hi')\nreturn len(LINES)", "LINES = []"
    ),
    "flag of an attribute": in_a_global(
        "False", "if not IT: IT = True; self.n = getattr(self, 'n', 0) + 1\nreturn self.n"
    ),
    "flag of a reply": in_a_global("False", "if not IT: IT = True; return str(1)"),
    "flag that is logged, and read through an instance": source(
        "import logging\nclass Flags:\n    frozen = False\ndef read(flags): return flags.frozen\n"
        "def freeze():\n    if not Flags.frozen: logging.debug('now'); Flags.frozen = True",
        "",
        "was = read(Flags()); freeze(); return was",
    ),
    "made on first use": in_a_global("None", "if IT is None: IT = []\nIT += x\nreturn IT"),
    "large dict": in_a_global("{}", "IT[x] = x * 2_000_000\nreturn len(IT)"),
    "large argument": in_a_global("None", "if IT is None: IT = x * 2_000_000\nreturn IT[0]"),
    "large at once": in_a_global(
        "None", "if IT is None: IT = []\nIT.append(x * 2_000_000)\nreturn len(IT)"
    ),
    "grows large": in_a_global(
        "None", "if IT is None: IT = []\nIT += [x * 700_000]\nreturn len(IT)"
    ),
    "section of a large dict": in_a_global(
        "{'rows': [0] * 200_000}", "IT['rows'].append(x)\nreturn len(IT['rows'])"
    ),
    "annotated dict": source(
        ITEM + "IT: dict[str, Item] = {}", "", "IT[x] = Item(x); return len(IT)"
    ),
    "list's method": in_a_global("[].append", "IT(x)\nreturn IT.__self__"),
    "records": in_a_global("{}", "IT[x] = Item(x), datetime.date.min\nreturn repr(IT)", ITEM),
    "objects": in_a_global("{}", "IT[x] = Model(x)\nreturn [m.name for m in IT.values()]", MODEL),
    "object made on first use": in_a_global(
        "None", "if IT is None: IT = Model()\nit = IT\nit.name += x\nreturn IT.name", MODEL
    ),
    "pattern": in_a_global(
        "None", "if IT is None: IT = re.compile(x)\nreturn IT.pattern", "import re"
    ),
    "module": in_a_global("None", "if IT is None: import json as IT\nreturn IT.dumps(x)"),
    "entry beside a file": in_a_global(
        "{'a': Store()}", "IT['a'].lines += x\nreturn IT['a'].lines", STORE
    ),
    "seeded": in_a_global("random.Random(1)", "return IT.random()"),
    "numpy": in_a_global("numpy.random.default_rng(1)", "return IT.random()", LIBRARY),
    "beside a file": in_a_global("Store()", "IT.lines += x\nreturn IT.lines", STORE),
    "bound method": in_a_global(
        "Log().add",
        "return IT(x)",
        "class Log:\n    text = ''\n    def add(self, x): self.text += x; return self.text",
    ),
    "thread's own": in_a_global(
        "threading.local()",
        "IT.lock, IT.text = threading.Lock(), getattr(IT, 'text', '') + x\nreturn IT.text",
    ),
    "flag beside a client": in_a_global(
        "False",
        "global lock\nif lock is None: lock = threading.Lock()\n"
        "if not IT:\n    with lock: IT = True\n    return 'first'",
        "lock = None",
    ),
}


@pytest.mark.parametrize("name", SAVED)
def test_data_is_saved_however_it_was_first_set(name):
    code = SAVED[name]
    assert answers(code, restoring=True) == answers(code, restoring=False) == plain_answers(code)


UNSAVABLE = [
    ("hashlib.sha256()", "IT.update(b'a')"),
    ("hashlib.shake_128()", "IT.update(b'a')"),
    ("ET.Element('a')", "ET.SubElement(IT, 'b')"),
    ("email.message.EmailMessage()", "IT['to'] = x"),
    ("threading.Event()", "IT.set()"),
    ("asyncio.Event()", "IT.set()"),
    ("Thing()", "IT.last = x"),
    ("itertools.count().__next__", "IT()"),
    ("{}", "IT[x] = Model(iter(x))"),
    ("None", "IT = IT or Store()\nIT.lines += x"),
    ("{}", "IT.setdefault('a', Store()).lines += x"),
    ("{}", "IT['lock'], IT['last'] = threading.Lock(), x"),
    ("{'lock': None, 'n': 0}", "IT['lock'], IT['n'] = threading.Lock(), 1"),
]
TOP = "import email.message, hashlib, xml.etree.ElementTree as ET\n"
TOP += ITEM + STORE + MODEL + of_a_library("pass")


@pytest.mark.parametrize(("first", "use"), UNSAVABLE)
def test_data_that_cannot_be_saved_is_refused_by_name(first, use):
    with pytest.raises(stoker.BadRequest, match=r"^IT cannot be saved"):
        Process(in_a_global(first, use, TOP)).open().use("a")
    for alone in (True, False):
        with pytest.raises(stoker.BadRequest, match=r"^It\.IT\b"):
            Process(source(TOP, f"IT = {first}", use.replace("IT", "self.IT")), alone).open().use(
                "a"
            )


@pytest.mark.parametrize(
    ("made", "change"), [("hashlib.md5()", "it.update(b'a')"), ("ET.Element('a')", "it.text = x")]
)
@pytest.mark.parametrize("when", "ab")
def test_so_is_a_change_to_what_was_loaded_on_first_use(made, change, when):
    use = f"if IT is None: IT = {made}\nit = IT\nif x == {when!r}: {change}"
    it = Process(in_a_global("None", use, TOP)).open()
    if when == "b":
        it.use("a")
    with pytest.raises(stoker.BadRequest, match=r"^IT cannot be saved"):
        it.use(when)


def test_a_snapshot_that_is_too_large_names_the_variable():
    with pytest.raises(stoker.TooLarge, match="largest part is IT,"):
        Process(in_a_global("{}", "IT[x] = x * 20_000_000")).open().use("a")


def lazily(made, top=""):
    return in_a_global("None", f"if IT is None: IT = {made}", top)


LEFT = {
    "client": lazily("requests.Session()", LIBRARY),
    "client of a library with options": lazily("openai.AsyncOpenAI(api_key=x)", "import openai"),
    "database": lazily("sqlite3.connect(':memory:')", "import sqlite3"),
    "own client": in_a_global("None", "IT = IT or Store()", STORE),
    "own model": lazily("Model([0.5] * 9000)", MODEL),
    "weights": lazily("numpy.ones(9)", LIBRARY),
    "table": lazily("{n: str(n) for n in range(50_000)}"),
    "filled table": in_a_global("{}", "if not IT: IT.update(dict.fromkeys(range(50_000)))"),
    "early return": source(
        MODEL + "IT = None\ndef model():\n    global IT\n    if IT is not None: return IT\n"
        "    made = Model([0.5] * 9000)\n    IT = made\n    return IT",
        "",
        "model()",
    ),
    "models by name": in_a_global(
        "{}", "if x not in IT: IT[x] = Thing()", of_a_library("def __call__(self): ...")
    ),
    "flag of a client": in_a_global(
        "False",
        "if not IT:\n    IT = True\n    connect(x)\nwith lock: pass",
        "lock = None\ndef connect(url):\n    global lock\n    lock = threading.Lock()",
    ),
    "flag of a library's setup": in_a_global(
        "False", "if not IT: logging.captureWarnings(False); IT = True", LIBRARY
    ),
    "flag of a library's setting": source(
        LIBRARY + "IT = False\ndef prepare():\n    global IT\n    if IT: return\n"
        "    logging.raiseExceptions = True\n    IT = True",
        "",
        "prepare()",
    ),
    "locks": in_a_global("collections.defaultdict(asyncio.Lock)", "IT[x]"),
    "client among settings": in_a_global(
        "{'url': 'a', 'client': None}", "IT['client'] = IT['client'] or requests.Session()", LIBRARY
    ),
    "logger": in_a_global("logging.getLogger('app')", "IT.debug(x)", LIBRARY),
    "metric": in_a_global(
        "prometheus_client.Counter('n', '', ['x'], registry=None)", "IT.labels(x).inc()", LIBRARY
    ),
    "connects on first use": in_a_global(
        "Thing()", "IT.lock, IT.last = threading.Lock(), x", of_a_library("pass")
    ),
    "library's cached property": in_a_global(
        "Thing()", "IT.one", of_a_library("one = functools.cached_property(lambda self: 1)")
    ),
    "library's private cache": in_a_global("Thing()", "IT._rule_cache = x", of_a_library("pass")),
    "random's own generator": in_a_global("random.choice", "IT('abc')"),
}


@pytest.mark.parametrize("name", LEFT)
def test_resources_models_and_tables_work_and_are_not_saved(name):
    it = Process(LEFT[name]).open()
    for x in "abc":
        it.use(x)
        assert is_empty(it.state)
    Process(LEFT[name]).open(it.state).use("d")


@pytest.mark.parametrize("first", ["requests.Session()", "Thing()"])
def test_objects_in_one_process_share_their_class_s_client(first):
    top = LIBRARY + of_a_library("pass")
    process = Process(source(top, f"it = {first}", "self.it.lock = threading.Lock()"), alone=False)
    for _ in range(2):
        assert process.open().use("a") is None
