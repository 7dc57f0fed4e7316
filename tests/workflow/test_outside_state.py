"""What a method changes anywhere in its process comes back in a new one. Secrets are not saved."""

import textwrap

import pytest

import stoker
from tests.sandbox.rig import failure, on, sandboxes, value
from tests.workflow.objects import Process, is_empty
from tests.workflow.test_objects import ITEM, answers, plain_answers, source
from tests.workflow.test_resources import MODEL, in_a_global

ENUM = "import enum\nclass Color(enum.Enum):\n    RED = ['red']\n"
ROWS = "[{'n': n} for n in range(20_000)]"
LOAD = """
def table():
    global IT
    if IT is None: IT = dict.fromkeys(range(9000), '')
    return IT
"""
SAVED = {
    "globals()": source("", "", "g = globals(); g['v'] = g.get('v', '') + x; return g['v']"),
    "in place": source("L = []", "", "globals()['L'].append(x); return globals()['L']"),
    "exec": source("T = ''", "", "exec(f'T += {x!r}', globals()); return eval('T')"),
    "own module": source(
        "import sys\nT = ''", "", "m = sys.modules[__name__]; m.T += x; return vars(m)['T']"
    ),
    "enum's value": source(ENUM, "", "Color.RED.value.append(x); return Color['RED'].value"),
    "enum's attribute": source(
        ENUM, "", "c = next(iter(Color)); c.n = getattr(c, 'n', '') + x; return c.n"
    ),
    "flags": source(
        "import enum\nF = enum.Flag('F', 'a b c')", "", "return (F.a | F[x]).value"
    ),
    "class of an attribute": source(
        "SEEN = []\n@dataclasses.dataclass\nclass Note:\n"
        "    def add(self, x): SEEN.append(x); return SEEN",
        "notes: list[Note]",
        "return type(self).__annotations__['notes'].__args__[0]().add(x)",
    ),
    "client's attribute": in_a_global(
        "requests.Session()", "IT.max_redirects += 1\nreturn IT.max_redirects", "import requests"
    ),
    "bytes": in_a_global("bytearray(2_000_000)", "IT[7] += 1\nreturn IT[7]"),
    "same length": in_a_global("[''] * 200_000", "IT[7] += x\nreturn IT[7]"),
    "deep in a table": in_a_global(ROWS, "IT[7]['n'] += 1\nreturn IT[7]"),
    "another type": in_a_global(f"[[], {ROWS}]", "was, IT[0] = IT[0], ()\nreturn str(was)"),
    "large with a cycle": in_a_global(
        "[''] * 200_000", "return IT[7]", ""
    ).replace("class It", "IT[0] = IT[1] = IT\nclass It"),
    "second name": in_a_global("None", "t = table(); t[1] += x\nreturn t[1]", LOAD),
    "by a library": in_a_global(
        "None", "t = table(); operator.setitem(t, 1, t[1] + x)\nreturn t[1]",
        f"import operator\n{LOAD}"
    ),
    "number made on first use": in_a_global(
        "None", "if IT is None: IT = len(SEEN), open\nSEEN.append(x)\nIT = IT[:1]\nreturn [*IT]",
        "SEEN = []"
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", SAVED)
def test_a_variable_is_saved_however_it_is_reached(name):
    code = SAVED[name]
    assert answers(code, restoring=True) == answers(code, restoring=False) == plain_answers(code)


@pytest.mark.parametrize(
    ("first", "use"),
    [
        ("[Item('') for _ in range(30_000)]", "IT[7].name = iter(x)"),
        ("numpy.zeros(1_000_000)", "IT[7] = 1"),
        ("None", "if IT is None: IT = numpy.zeros(9)\nit = IT\nit[0] = 1"),
    ],
)
def test_a_change_to_a_table_that_cannot_be_saved_is_refused_at_once(first, use):
    with pytest.raises(stoker.BadRequest, match=r"^IT\b.* cannot be saved"):
        Process(in_a_global(first, use, f"import numpy\n{ITEM}{MODEL}")).open().use("a")


@pytest.mark.parametrize(
    "made", ["os.environ.get('A', '') + uuid.uuid4().hex", "os.urandom(9).hex()"]
)
def test_a_key_that_is_made_by_chance_is_saved(made):
    code = source(
        "import os, uuid\nKEY = None", "", f"global KEY\nif KEY is None: KEY = {made}\nreturn KEY"
    )
    assert len(set(answers(code, restoring=True))) == 1


def test_calls_are_traced_only_until_all_is_loaded():
    use = "was = sys.gettrace()\ntable()\nreturn [was is not None, sys.gettrace() is not None]"
    it = Process(source(f"import sys\nIT = None\n{LOAD}", "", use)).open()
    assert [it.use("a"), it.use("b")] == [[True, False], [False, False]]


# On real workers, since these change the whole process.

SECRET, NEWER = "sk-first-0123456789", "sk-second-0123456789abc"
CHANGES = {
    "environment": "os.environ['T'] = os.environ.get('T', '') + x; return os.environ['T']",
    "environment's token": "os.environ['A_TOKEN'] = os.getenv('A_TOKEN', '') + x\n"
    "return os.getenv('A_TOKEN')",
    "deleted variable": "return os.environ.pop('STOKER_TEST_PLAIN', None)",
    "subprocess": "os.environ.setdefault('T', x); return subprocess.getoutput('echo $T')",
    "time zone": "was = time.tzname[0]; os.environ['TZ'] = x * 3 + '1'; time.tzset(); return was",
    "folder": "os.chdir(HERE if x == 'a' else '..'); return os.getcwd()",
    "umask": "return os.umask(ord(x))",
    "limit": "was = resource.getrlimit(1); resource.setrlimit(1, (ord(x) << 30, -1)); return was",
    "recursion": "sys.setrecursionlimit(sys.getrecursionlimit() + 1)\n"
    "return sys.getrecursionlimit()",
    "signal": "return int(signal.signal(signal.SIGUSR1, signal.SIG_IGN))",
    "path": "sys.path.insert(1, x); return sys.path[1:3]",
    "random": "x == 'a' and random.seed(1); return random.random()",
    "numpy": "import numpy\nx == 'a' and numpy.random.seed(1); return numpy.random.rand()",
    "library's new attribute": "json.text = getattr(json, 'text', '') + x; return json.text",
    "library's setting": "was, tempfile.template = tempfile.template, x; return was == 'a'",
    "by setattr": "setattr(json, x, 1); return [n for n in dir(json) if len(n) == 1]",
    "deleted attribute": "was = hasattr(json, 'load')\nif was: del json.load\nreturn was",
    "library's table": "t = mimetypes.suffix_map; t[x] = x; return len(t)",
    "library's class": "json.JSONEncoder.item_separator += x\n"
    "return json.JSONEncoder().encode([1, 2])",
    "library's object": "logging.root.name += x; return logging.root.name",
    "library imported late": "import colorsys\ncolorsys.ONE_THIRD += 1; return colorsys.ONE_THIRD",
    "module imported late": "import late\nreturn late.add(x)",
    "names imported late": "from late import add\nreturn add(x)",
    "module by its name": "return importlib.import_module('la' + 'te').add(x)",
    "plugin": "if x == 'a': import plugin\nreturn [each(x) for each in helper.PLUGINS]",
    "helper's variable": "setattr(helper, x, 1); return [n for n in vars(helper) if len(n) == 1]",
    "module as an argument": "return bump(helper)",
    "libraries": (
        "import requests, xml.dom.minidom\nlogging.basicConfig(); logging.getLogger(x).info(x)\n"
        "sys.excepthook = lambda *_: None; warnings.simplefilter('ignore'); sys.stdout.flush()\n"
        "mimetypes.inited or mimetypes.init(); requests.Session().close(); tempfile.gettempdir()\n"
        "self.inited = was = mimetypes.inited; del self.inited\n"
        "return mimetypes.guess_type('a.png'), re.sub(x, '', 'abc'), vars(self)"
    ),
}  # fmt: skip
SECRETS = {
    "lazily": "global KEY\nif not KEY: KEY = os.environ['STOKER_TEST_KEY']\nreturn KEY",
    "every time": "HEADERS['a'] = 'Bearer ' + os.environ['STOKER_TEST_KEY']; return HEADERS['a']",
    "once": "if x == 'a': json.api_key = os.environ['STOKER_TEST_KEY']\nreturn json.api_key",
    "copied": "if x == 'a': os.environ['B'] = os.environ['STOKER_TEST_KEY']\nreturn os.getenv('B')",
    "from a file": "global DB\nif DB is None: DB = json.load(open(HERE + '/key'))\nreturn DB['k']",
    "behind a flag": "global READY\nif not READY: json.api_key = vault.fetch(HERE); READY = True\n"
    "return json.api_key",
    "by a loader": "vault.load(HERE); return os.environ['LOADED']",
}  # fmt: skip
FILES = {
    "helper.py": "PLUGINS, count = [], 0",
    "late.py": "LINES = []\ndef add(x): LINES.append(x); return LINES",
    "plugin.py": "import helper\nSEEN = []\n"
    "helper.PLUGINS.append(lambda x: SEEN.append(x) or SEEN)",
    "site-packages/vault.py": "import json, os\n"
    "def fetch(folder): return json.load(open(folder + '/key'))['k']\n"
    "def load(folder): os.environ['LOADED'] = fetch(folder)",
}
APP = """
import importlib, json, logging, mimetypes, os, random, re, resource, signal, subprocess, sys
import tempfile, time, warnings
HERE = os.path.dirname(__file__)
sys.path += HERE, HERE + "/site-packages"
import helper, stoker, vault
app = stoker.App("outside")
KEY, DB, HEADERS, READY = "", None, {}, False

def bump(module):
    module.count += 1
    return module.count

@app.stateful
class Loader:
    def __init__(self): vault.load(HERE)
    def use(self, x: str): return os.environ["LOADED"]
"""
BODIES = CHANGES | SECRETS


def method(name):
    return f"It{list(BODIES).index(name)}.use"


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a node whose environment and files hold the given secret."""
    (tmp_path / "site-packages").mkdir()
    classes = (
        f"@app.stateful\nclass It{n}:\n    def use(self, x: str):\n"
        f"{textwrap.indent(body, ' ' * 8)}\n"
        for n, body in enumerate(BODIES.values())
    )
    for name, text in (FILES | {"outside_app.py": APP + "".join(classes)}).items():
        (tmp_path / name).write_text(text)
    monkeypatch.setenv("STOKER_TEST_PLAIN", "plain")

    def node(secret=SECRET):
        monkeypatch.setenv("STOKER_TEST_KEY", secret)
        (tmp_path / "key").write_text(f'{{"k": "{secret}"}}')
        return sandboxes(app=str(tmp_path / "outside_app.py"))

    return node


async def use(rig, name, x, object_id, previous=None, restored=True):
    target = on(ord(x), previous, object_id=object_id, send_state=restored and previous)
    return await rig.call(name, {"x": x}, target=target)


@pytest.mark.parametrize("name", CHANGES)
async def test_a_restored_object_finds_its_process_as_it_left_it(name, start):
    async with start() as rig:
        rig.bind()
        warm = restored = None
        for x in "abc":
            warm = await use(rig, method(name), x, "warm", warm, restored=False)
            restored = await use(rig, method(name), x, f"restored {x}", restored)
            assert value(restored) == value(warm)
        if name == "libraries":
            assert is_empty(warm.state)


async def test_a_secret_is_not_saved_and_a_restored_object_has_the_new_node_s(start):
    names = [*map(method, SECRETS), "Loader.use"]
    async with start() as rig:
        rig.bind()
        first = {name: await use(rig, name, "a", name) for name in names}
    async with start(NEWER) as rig:
        rig.bind()
        for name, result in first.items():
            again = await use(rig, name, "b", name, result)
            assert value(again) == value(result).replace(SECRET, NEWER) != value(result), name
            assert b"0123456789" not in result.state + again.state, name


async def test_a_node_that_lacks_an_object_s_secret_says_which(start, monkeypatch):
    async with start() as rig:
        rig.bind()
        first = await use(rig, method("once"), "a", "o")
    node = start()
    monkeypatch.delenv("STOKER_TEST_KEY")
    async with node as rig:
        rig.bind()
        assert "STOKER_TEST_KEY" in failure(await use(rig, method("once"), "b", "o", first)).message
