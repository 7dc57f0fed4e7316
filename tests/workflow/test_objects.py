"""An object's state is `self`: a program answers as in plain Python, or is refused by name."""

import pytest

from stoker.workflow.objects.graph import stored
from tests.workflow.processes import nodes, source, write

SECRET = "sk-0123456789"


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@pytest.fixture
def folder(tmp_path):
    write(tmp_path, books="SOLD = []\ndef add(x): SOLD.append(x)\nclass Book: pass")
    write(tmp_path, region="os.environ['REGION'] = 'eu'", plugin="import main\nmain.L.append(1)")
    (tmp_path / "site-packages").mkdir()
    write(tmp_path / "site-packages", library="os.environ['ITS_OWN'] = '1'\napi_key = None")
    (tmp_path / "env").write_text(f"A_KEY={SECRET}")
    return tmp_path


def once(first, then, top="", body=""):
    return source(top, body, f"if x == 'a': {first}\nreturn {then}")


def init(line, use="return 1", top=""):
    return source(top, f"def __init__(self): {line}", use)


def does(use, top="", kind="def"):
    return source(top, "", use, kind=kind)


def cached(made, use, top=""):
    return source(top, f"it = functools.cached_property(lambda self: {made})", use)


LIBRARY = "import sys; sys.path.append(os.path.abspath('site-packages'))\n"
HTTPX = """import httpx
def page(request): return httpx.Response(200, json={"data": []}, headers={"set-cookie": "a=b"})
API = httpx.Client(transport=httpx.MockTransport(page), base_url="http://a.test")
"""
NEW_CLIENT = "httpx.Client(transport=httpx.MockTransport(page), base_url='http://a.test')"
OPENAI = """import httpx, openai, pydantic
class Title(pydantic.BaseModel): text: str
def page(request):
    choice = {"message": {"content": '{"text": "t"}'}, "finish_reason": "stop"}
    return httpx.Response(200, json={"choices": [choice]}, headers={"set-cookie": "a=b"})
def connect():
    http = httpx.Client(transport=httpx.MockTransport(page))
    return openai.OpenAI(api_key="k", base_url="http://a.test", http_client=http)
def ask(ai): return ai.chat.completions.parse(model="m", messages=[], response_format=Title)
"""
SESSION = "import requests\nS = requests.Session()"
DATABASE = "import sqlite3\nDB = sqlite3.connect(%r); DB.execute('create table if not exists t(x)')"
PLAIN = {
    "deep chain": once(
        "self.it = functools.reduce(lambda rest, n: (n, [rest]), range(20_000))", "self.it[0]"
    ),
    "colon": source("", "", "setattr(self, 'this:' + x, 1); return list(vars(self))"),
    "its own dict": source(
        "class Bag(dict):\n    def __init__(self): self.__dict__ = self",
        "def __init__(self): self.bag = Bag()",
        "setattr(self.bag, x, 1); return dict(self.bag)",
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
    "cached SDK": cached("connect()", "return ask(self.it).choices[0].message.content", OPENAI),
    "cached client": cached(NEW_CLIENT, "return str(self.it.base_url)", HTTPX),
    "cached lock": cached("threading.Lock()", "with self.it: return x"),
    "cached database in a file": cached(
        "sqlite3.connect('db')", "with self.it as db: db.execute('insert into t values (1)')",
        DATABASE % "db",
    ),
    "parsed message": once(
        "self.it = ask(connect()).choices[0].message", "self.it.parsed.text", OPENAI
    ),
    "the import's client": once("self.lock = LOCK", "self.lock is LOCK", "LOCK = threading.Lock()"),
    "own __new__": source(
        "", "def __new__(cls):\n    it = super().__new__(cls); it.n = 5; return it", "return self.n"
    ),
    "by id": once("self.it = []; self.by = {id(self.it): 1}", "self.by[id(self.it)]"),
    "default in the class": source("", "n = 0", "self.n += 1; return self.n"),
    "cached data": source(
        "", "l = functools.cached_property(lambda it: [it])", "self.l.append(x); return len(self.l)"
    ),
    "cached method": source(
        "", "n = functools.cache(lambda self: self.x)", "self.x = 1; return self.n()"
    ),
    "own generator": init("self.dice = random.Random(5)", "return self.dice.random()"),
    "copy of a global": init("self.l = list(L)", "self.l.append(x); return self.l + L", "L = [1]"),
    "frozen records of the import": init(
        "self.it = A, B, C",
        "return self.it == (A, B, C)",
        "import pydantic\nclass M(pydantic.BaseModel, frozen=True): n: int\n"
        "@dataclasses.dataclass(frozen=True)\nclass D: n: int\n"
        "A, B, C = M(n=1), D(1), frozenset('ab')",
    ),
    "the app's own client": init(
        "self.api = API", "return self.api is API", "class Api: pass\nAPI = Api()"
    ),
    "httpx": init("self.api = API", "return self.api.get('/', headers={'a': x}).json()", HTTPX),
    "subclass of a client": does(
        "return OWN.get('http://a.test').json()",
        HTTPX + "class Own(httpx.Client): pass\nOWN = Own(transport=httpx.MockTransport(page))",
    ),
    "openai": does(
        "return AI.models.list().data",
        HTTPX + "import openai\nAI = openai.OpenAI(api_key='k', base_url='http://a.test', "
        "http_client=API)",
    ),
    "dotenv": does("return os.environ['A_KEY']", "import dotenv\ndotenv.load_dotenv('env')"),
    "logging": does(
        "LOG.info(x); logging.getLogger('a').debug(x); logging.debug(x); warnings.warn(x)",
        "import logging, warnings\nLOG = logging.getLogger('a.b')",
    ),
    "pydantic's notes": does(
        "return M(a=2).model_copy().model_dump_json(), M.model_json_schema()",
        "import pydantic\nclass M(pydantic.BaseModel, defer_build=True): a: int = 1",
    ),
    "Python's notes": does(
        "return (R(3) & ~R.B).value, isinstance(copy.copy(self), A), It.__annotations__",
        "import abc, copy, enum\nclass R(enum.Flag): A, B = 1, 2\nclass A(abc.ABC): pass",
    ),
    "pattern, lock and path": does(
        "with K: return R.match(str(P / 'a'))[0]",
        "import pathlib, re\nR, K, P = re.compile('a'), threading.Lock(), pathlib.Path()",
    ),
    "database in a file": does("with DB: DB.execute('insert into t values (1)')", DATABASE % "db"),
    "cached function": does("return table()", "table = functools.cache(lambda: [1])"),
    "program that ends": does("subprocess.run('true', cwd='/')", "import subprocess"),
    "program that is killed": does("subprocess.Popen(['sleep', '9']).kill()", "import subprocess"),
    "work that is awaited": does(
        "asyncio.create_task(wait()).cancel()\nreturn await asyncio.to_thread(lambda: x)",
        "async def wait(): await asyncio.sleep(9)",
        "async def",
    ),
    "changes that are put back": does(
        "global N\nN += 1\nwith contextlib.chdir('/'), patch.dict(os.environ, A='b'): N -= 1",
        "import contextlib\nfrom unittest.mock import patch\nN = 1000",
    ),
    "temporary folder that is gone": does(
        "with tempfile.TemporaryDirectory() as self.last: pass", "import tempfile"
    ),
    "arrays and iterators that stay": does(
        "return float((A @ B).sum())",
        "import numpy\nA, G = numpy.ones((2, 3)), (n for n in 'ab')\nB = A.T",
    ),
    "logging through a queue": does(
        "logging.warning(x)",
        "import logging.handlers\nQ = queue.Queue()\n"
        "logging.root.addHandler(logging.handlers.QueueHandler(Q))",
    ),
    "unseeded numpy": does("numpy.random.seed(); numpy.random.rand()", "import numpy.random"),
    "a seed at import, and a generator on self": init(
        "self.rng = random.Random(0)",
        "return numpy.random.default_rng(self.rng.getrandbits(64)).random()",
        "import numpy; numpy.random.seed(0)",
    ),
    "unseeded random": does("return random.random() < 1"),
    "late import of the app's": does("import books; self.it = books.Book()"),
    "late import of a library": does("import library", LIBRARY),
}  # fmt: skip


@pytest.mark.parametrize("name", PLAIN)
def test_it_answers_as_in_plain_python(node, folder, name):
    write(folder, main=PLAIN[name])
    answers, state = node.run(folder, "abc")
    assert answers == node.plainly(folder, "abc") == node.rehearse(folder, "abc")
    assert SECRET.encode() not in state


COUNTER = "def counter():\n    n = 0\n    def count():\n        nonlocal n; n += 1; return n\n"
COUNTER += "    return count\n"
REFUSED = {
    "global": (does("global N; N += 1", "N = 0"), "`main.N`"),
    "new global": (does("global N; N = x"), "`main.N`"),
    "deleted global": (does("global N; del N", "N = 0"), "`main.N`"),
    "dunder": (does("global __n__; __n__ += 1", "__n__ = 0"), "`main.__n__`"),
    "list": (does("L.append(x)", "L = []"), "`main.L`"),
    "row": (does("T[7]['n'] += 1", "T = [{'n': 0} for _ in range(5000)]"), "`main.T`"),
    "move between lists": (does("B.append(A.pop())", "A, B = [1], []"), "`main.A`"),
    "renamed key": (does("D[x * 2] = D.popitem()[1]", "D = {'k': 1}"), "`main.D`"),
    "equal value": (does("D['a'] = True", "D = {'a': 1}"), "`main.D`"),
    "order": (does("D.move_to_end('a')", "D = collections.OrderedDict(a=1, b=1)"), "`main.D`"),
    "bound method": (does("add(x)", "add = [].append"), "`main.add`"),
    "class attribute": (source("", "lines = []", "self.lines.append(x)"), "`main.It.lines`"),
    "through the class": (source("", "n = 0", "It.n += 1"), "`main.It.n`"),
    "closure": (does("count()", COUNTER + "count = counter()"), "`main.count.n`"),
    "default argument": (does("f()", "def f(seen=[]): seen.append(1)"), "`main.f`"),
    "context's default": (
        does("V.get().append(x)", "import contextvars as c\nV = c.ContextVar('v', default=[])"),
        "`main.V`",
    ),
    "global's resource": (does("S.log = open('env')", "class A: pass\nS = A()"), "`main.S`"),
    "record's flag": (
        does("R.up = x", "import pydantic\nclass M(pydantic.BaseModel): up: str = ''\nR = M()"),
        "`main.R`",
    ),
    "thread's variable": (does("T.user = x", "T = threading.local()"), "`main.T`"),
    "first use": (does("global K\nK = K or open('env').read()", "K = None"), "`main.K`"),
    "one-time flag": (does("global UP\nif not UP: UP = True", "UP = False"), "`main.UP`"),
    "token in a dict": (does("H['key'] = open('env').read()", "H = {}"), "`main.H`"),
    "another module": (does("add(x)", "from books import add"), "`books.SOLD`"),
    "late module": (does("import books; books.add(x)"), "`books.SOLD`"),
    "late module's registration": (init("import plugin", top="L = []"), "`main.L`"),
    "late module's setting": (init("import region"), "REGION in the environment"),
    "from a thread": (does("await asyncio.to_thread(L.append, x)", "L = []", "async def"), "n.L`"),
    "requests' header": (does("S.headers['token'] = x", SESSION), "`main.S`"),
    "httpx's login": (does("API.auth = x, 'password'", HTTPX), "`main.API`"),
    "library's variable": (does("library.api_key = x", LIBRARY + "import library"), "library`"),
    "library's new variable": (does("string.n = 1", "import string"), "`main.string`"),
    "library's class": (does("string.Template.delimiter = x", "import string"), "Template`"),
    "enum's member": (does("E.A.n = 1", "import enum\nclass E(enum.Enum): A = 1"), "`main.E.A`"),
    "database in memory": (
        does("with DB: DB.execute('insert into t values (1)')", DATABASE % ":memory:"), "`main.DB`"
    ),
    "open transaction": (does("DB.execute('insert into t values (1)')", DATABASE % "db"), ".DB`"),
    "queue": (does("Q.put(x)", "Q = queue.Queue()"), "`main.Q`"),
    "counter": (does("next(IDS)", "IDS = itertools.count()"), "`main.IDS`"),
    "cycle": (does("next(C)", "C = itertools.cycle('ab'); [next(C) for _ in 'abc']"), "`main.C`"),
    "reader": (does("next(R)", "import csv\nR = map(str, csv.reader('ab'))"), "`main.R`"),
    "generator function": (does("next(G)", "def g(): yield 1\nG = g()"), "`main.G`"),
    "async one": (does("await anext(G)", "async def g(): yield 1\nG = g()", "async def"), "n.G`"),
    "array": (does("A[1] += 1", "import numpy\nA = numpy.zeros((3, 3))"), "`main.A`"),
    "buffer": (does("B.write(x)", "import io\nB = io.StringIO()"), "`main.B`"),
    "generator": (does("R.random()", "R = random.Random(5)"), "`main.R`"),
    "dotenv": (init("dotenv.load_dotenv('env')", top="import dotenv"), "A_KEY in the environment"),
    "deleted variable": (does("del os.environ['TMPDIR']"), "TMPDIR in the environment"),
    "chdir": (does("os.chdir('/')"), "`cwd=`"),
    "seed": (init("random.seed(5)"), "random seed"),
    "seed by name": (init("seed(5)", top="from random import seed"), "random seed"),
    "numpy's seed": (init("numpy.random.seed(5)", top="import numpy"), "random seed"),
    "numpy, seeded at import": (
        does("numpy.random.randint(9)", "import numpy; numpy.random.seed(0)"), "the import seeded"
    ),
    "numpy's spare normal": (
        does("r.randn()", "import numpy.random as r; r.seed(0); r.randn()"), "the import seeded"
    ),
    "decimal": (does("decimal.getcontext().prec = 3", "import decimal"), "decimal context"),
    "module path": (does("sys.path.append(x)", "import sys"), "module path"),
    "signal handler": (init("signal.signal(10, print)", top="import signal"), "signal handler"),
    "umask": (does("os.umask(0o27)"), "umask"),
    "program": (does("subprocess.Popen(['sleep', '60'])", "import subprocess"), "`sleep` running"),
    "thread": (does("threading.Timer(60, self.use).start()"), "thread of `It.use`"),
    "work in a pool": (
        does(
            "P.submit(f, begun := threading.Event()); begun.wait()",
            "import concurrent.futures as c, time\nP = c.ThreadPoolExecutor()\n"
            "def f(begun): begun.set(); time.sleep(60)",
        ),
        "thread of `f`",
    ),
    "task": (
        does("asyncio.create_task(f())", "async def f(): await asyncio.sleep(60)", "async def"),
        "task of `f`",
    ),
    "timer": (
        does("asyncio.get_running_loop().call_later(60, self.use)", kind="async def"),
        "timer of `It.use`",
    ),
    "the import's list": (init("self.l = L", top="L = []"), "list that belongs to `main.L`"),
    "the import's row": (init("self.rows = list(T)", top="T = [{}]"), "It.rows cannot be saved"),
    "a shared `__dict__`": (init("self.__dict__ = D", top="D = {}"), "belongs to `main.D`"),
    "client": (init("self.api = requests.Session()", top=SESSION), "It.api cannot be saved"),
    "client's fix": (init("self.api = requests.Session()", top=SESSION), "such as a login"),
    "lambda": (init("self.f = lambda: 1"), "It.f cannot be saved"),
    "factory": (init("self.n = collections.defaultdict(lambda: 1)"), "a name at the top of a mod"),
    "own array": (init("self.a = numpy.ones(2)", top="import numpy"), "Convert it to data"),
    "program's result": (init("self.r = s.run('true')", top="import subprocess as s"), "Convert"),
    "cached arrays": (cached("[]", "self.it.append(numpy.ones(2))", "import numpy"), "Convert"),
    "cached header": (cached(NEW_CLIENT, "self.it.headers['a'] = x", HTTPX), "call changed it"),
    "cached cookie": (cached(NEW_CLIENT, "self.it.get('/')", HTTPX), "call changed it"),
    "cached key": (cached("connect()", "self.it.api_key = x", OPENAI), "call changed it"),
    "cached position": (cached("open('env')", "self.it.read(1)"), "call changed it"),
    "cached output": (cached("open('out', 'w')", "self.it"), "which is not data"),
    "cached lock, held": (cached("threading.Lock()", "self.it.acquire()"), "call changed it"),
    "cached table": (
        cached("s.connect(':memory:')", "self.it.execute('create table t(x)')",
               "import sqlite3 as s"),
        "call changed it",
    ),
    "cached rows": (
        cached("s.connect(':memory:').execute('create table t(x)').connection",
               "with self.it as db: db.execute('insert into t values (1)')", "import sqlite3 as s"),
        "call changed it",
    ),
    "cached hidden state": (cached("threading.Event()", "self.it.set()"), "Event, which is not"),
    "cached, then assigned": (cached("None", "self.it = open('env')"), "which is not data"),
    "iterator": (init("self.ids = itertools.count()"), "It.ids cannot be saved"),
    "log handler": (
        init("self.log = l.getLogger('a'); self.log.addHandler(l.NullHandler())",
             top="import logging as l"),
        "a handler that the import did not add",
    ),
    "`__del__`": (source("", "def __del__(self): pass", "pass"), "finalizer of a It"),
    "finalizer": (init("weakref.finalize(self, int)", top="import weakref"), "finalizer of a It"),
    "temporary path": (init("self.at = t.mkdtemp() + '/a'", top="import tempfile as t"), "tempora"),
    "cached temporary folder": (
        source("import tempfile as t",
               "at = functools.cached_property(lambda _: t.TemporaryDirectory())", "self.at"),
        "It.at cannot be saved: it names a temporary",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", REFUSED)
def test_it_is_refused_at_its_first_call_and_an_older_session_parks(node, folder, name):
    program, cause = REFUSED[name]
    write(folder, main=program)
    [refusal], state = node.run(folder, "a")
    assert str(refusal).startswith("BadRequest: ") and cause in refusal
    assert state is None and SECRET not in refusal
    assert node.rehearse(folder, "a") == [refusal]
    [parked], state = node.run(folder, "a", rules=3)
    assert parked.startswith("Parked: ") and cause in parked and state is None


@pytest.mark.parametrize("name", ["first use", "new global", "list", "closure", "dotenv", "chdir"])
def test_a_rehearsal_undoes_a_refused_change_as_a_new_process_does(node, folder, name):
    write(folder, main=REFUSED[name][0])
    assert node.rehearse(folder, "ab") == node.run(folder, "ab")[0]


PRIVATE = {
    "MIME type": once(
        "m.add_type('a/b', '.zz')", "m.guess_type('f.zz')[0]", "import mimetypes as m"
    ),
    "cookie": once("API.get('/')", "dict(API.cookies)", HTTPX),
    "root's handler": once("l.basicConfig()", "len(l.root.handlers)", "import logging as l"),
    "cache": once("notes().append(x)", "notes()", "notes = functools.cache(lambda: [])"),
    "SQL function": once(
        "DB.create_function('one', 0, int)",
        "[row[0] for row in DB.execute('pragma function_list') if row[0] == 'one']",
        DATABASE % ":memory:",
    ),
}


@pytest.mark.parametrize("name", PRIVATE)
def test_a_library_s_private_state_ends_with_the_call(node, folder, name):
    write(folder, main=PRIVATE[name])
    answers, state = node.run(folder, "ab")
    assert state and list(map(bool, answers)) == [True, False]


@pytest.mark.parametrize(
    "program",
    [
        once("API.get('/')", "dict(API.cookies)", HTTPX + "API.cookies['own'] = '1'"),
        once("S.cookies['a'] = 'b'", "dict(S.cookies)", SESSION),
        once("ask(AI)", "dict(vars(AI)['_client'].cookies)", OPENAI + "AI = connect()"),
    ],
    ids=["httpx", "requests", "openai"],
)
def test_a_cookie_ends_with_the_call_in_a_rehearsal_too(node, folder, program):
    write(folder, main=program)
    answers = node.rehearse(folder, "ab")
    assert answers == node.run(folder, "ab")[0]
    assert ["a" in cookies for cookies in answers] == [True, False]


def test_a_rehearsal_refuses_a_call_that_leaves_a_detached_program(node, folder):
    write(folder, main=does("os.system('sleep 60 &')"))
    assert "left the program `sleep` running" in node.rehearse(folder, "a")[0]


@pytest.mark.parametrize("line", ["from .books import SOLD", "from . import SOLD"])
def test_a_module_that_only_a_method_names_is_checked(node, tmp_path, line):
    (tmp_path / "shop").mkdir()
    modules = {"__init__": "from . import books\nSOLD = []", "books": "SOLD = []"}
    write(tmp_path / "shop", main=does(f"{line}; SOLD.append(x)"), **modules)
    assert ".SOLD`" in node.run(tmp_path, "a", module="shop.main")[0][0]


def test_what_a_call_wrote_to_an_open_file_is_flushed(node, folder):
    body = "own = functools.cached_property(lambda _: open('own', 'a'))"
    write(folder, main=source("LOG = open('log', 'a')", body, "LOG.write(x); self.own.write(x)"))
    node.run(folder, "ab")
    assert (folder / "log").read_text() == (folder / "own").read_text() == "ab"


def test_a_saved_set_has_one_order_on_every_node(folder):
    write(folder, main=init("self.s = set('stoker')", "self.s.add(x); return list(self.s)"))
    with nodes(2) as [one, other]:
        [first], state = one.run(folder, "a")
        assert one.run(folder, "b", state)[0] == other.run(folder, "b", state)[0] == [[*first, "b"]]


def test_a_class_that_saves_itself_returns_any_data_and_is_not_checked(node, folder):
    body = """\
def __init__(self): self.lock, self.days = threading.Lock(), L; os.chdir('/')
def snapshot(self): return {'days': self.days}
def restore(self, saved): self.days = saved['days']"""
    use = "self.days.append(datetime.date.min); return len(self.days)"
    write(folder, main=source("L = []", body, use))
    assert node.run(folder, "abc")[0] == node.rehearse(folder, "abc") == [1, 2, 3]


def test_a_snapshot_of_a_later_release_is_refused():
    with pytest.raises(Exception, match="upgrade Stoker"):
        stored.decode(b"\x03stoker:graph:3\x00")
