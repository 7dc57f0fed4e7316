"""What is kept in a database, a resource or a table that is left out is saved or refused."""

import re

import pytest

from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


def first_use(top, made, use):
    return source(f"{top}\nIT = None", "", f"global IT\nif IT is None: IT = {made}\n{use}")


def cached(top, made, use):
    return source(top, f"it = functools.cached_property(lambda self: {made})", use)


def database(use, top="", path=":memory:"):
    made = f"DB = sqlite3.connect({path!r}); DB.execute('create table if not exists t (x)')"
    return source(f"import sqlite3\n{made}\n{top}", "", use)


ADD = "with DB: DB.execute('insert into t values (?)', [x])\n"
ROWS = "return DB.execute('select rowid, x from t').fetchall()"
TABLE = "{str(n): {'stock': 5} for n in range(3000)}"
HANDLER = (
    "import logging\nRECENT = []\nclass Recent(logging.Handler):\n"
    "    def emit(self, record): RECENT.append(record)\nlogging.root.addHandler(Recent())"
)
LINES = "return [logging.Formatter().format(each) for each in RECENT]"
API = (
    "import httpx\nclass Api(httpx.Client):\n    spent = 0\n    def __init__(self):\n"
    "        answer = lambda _: httpx.Response(200, headers={'set-cookie': 'a=b'})\n"
    "        super().__init__(transport=httpx.MockTransport(answer)); self.seen = []"
)
WORKER = (
    "class Worker(threading.Thread):\n    def __init__(self):\n"
    "        super().__init__(daemon=True); self.jobs = queue.Queue()\n"
    "    def run(self):\n        while True: self.jobs.get(); self.jobs.task_done()"
)
LOG = "LOG = None\ndef start():\n    global LOG\n    LOG = open('main.py')\n"

CARRIED = {
    "a database in memory": database(ADD + ROWS),
    "its gaps": database(ADD + "with DB: DB.execute('delete from t where x = \"a\"')\n" + ROWS),
    "its schema": database(
        "DB.execute(f'create table {x} (y)')\n"
        "return DB.execute('select name from sqlite_master').fetchall()"
    ),
    "its functions and row factory": database(
        ADD + "return [row['y'] for row in DB.execute('select twice(x) as y from t')]",
        "DB.row_factory = sqlite3.Row; DB.create_function('twice', 1, lambda x: x * 2)",
    ),
    "one that the import left uncommitted": database(
        ADD + ROWS, "DB.execute('insert into t values (0)')"
    ),
    "one that is only read": database(ROWS, "DB.execute('insert into t values (0)')"),
    "one that was empty": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:')",
        "",
        "DB.execute('create table if not exists t (x)')\n" + ADD + ROWS,
    ),
    "one on self": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:'); DB.execute('create table t (x)')",
        "def __init__(self): self.db = DB",
        (ADD + ROWS).replace("DB", "self.db"),
    ),
    "one that is closed": database("DB.close()"),
    "one in a file": database(ADD + "return DB.execute('select 1').fetchall()", path="file"),
    "one that is filled on first use": first_use(
        "import sqlite3\ndef load():\n    made = sqlite3.connect(':memory:')\n"
        "    made.executescript('create table t (x); insert into t values (1)'); return made",
        "load()",
        "return IT.execute('select * from t').fetchall()",
    ),
    "a row of a table": first_use(
        "",
        TABLE,
        "if x == 'a': self.row = IT['7']\nelse: self.row['stock'] -= 1\n"
        "return [self.row is IT['7'], IT['7']]",
    ),
    "a row in a global": first_use(
        "CHOSEN = []", TABLE, "CHOSEN.append(IT['7']); return CHOSEN[0] is IT['7']"
    ),
    "log records": source(HANDLER, "", "logging.error('%s of %d', x, 3)\n" + LINES),
    "log records with a traceback": source(
        HANDLER, "", "try: 1 / 0\nexcept Exception: logging.exception(x)\n" + LINES
    ),
    "log records with a file": source(
        HANDLER, "", "logging.error('%s', open('main.py'))\n" + LINES
    ),
    "a header of the import's client on self": source(
        "import httpx\nAPI = httpx.Client()",
        "def __init__(self): self.api = API",
        "self.api.headers[x] = x; return 'a' in self.api.headers",
    ),
    "a client that is used": first_use(API, "Api()", "return IT.get('http://a').status_code"),
    "a cached client that is used": cached(
        API, "Api()", "headers = self.it.get('http://a').headers; return len(headers)"
    ),
    "a client that its block sets up": source(
        "import httpx\nIT = None",
        "",
        "global IT\nif IT is None:\n    IT = httpx.Client()\n    IT.headers['a'] = 'b'\n"
        "return IT.headers['a']",
    ),
    "a client that holds the object's list": source(
        API,
        "def __init__(self): self.lines = []\n@functools.cached_property\ndef it(self):\n"
        "    api = Api(); api.seen, api.owner = self.lines, self; return api",
        "self.it.seen.append(x); self.last = x; return self.lines",
    ),
    "a client that is closed and opened": first_use(
        API, "Api()", "IT.seen.append(x); IT.close(); IT = None"
    ),
    "a thread that is started later": first_use(
        WORKER, "Worker()", "IT.is_alive() or IT.start()\nIT.jobs.put(x); IT.jobs.join()"
    ),
    "a pool": first_use(
        "import concurrent.futures as f", "f.ThreadPoolExecutor()", "IT.submit(len, x).result()"
    ),
    "a file that each call opens": source(LOG, "", "start(); return LOG.name"),
    "a file that is opened if closed": source(
        "LOG = None\ndef log():\n    global LOG\n"
        "    if LOG is None or LOG.closed: LOG = open('main.py')\n    return LOG\n"
        "def close():\n    if LOG: LOG.close()\ndef forget():\n    global LOG\n    LOG = None",
        "",
        "return log().name",
    ),
    "a singleton's file": source(
        "class Store:\n    def __init__(self): self.file = None\n    def get(self):\n"
        "        if self.file is None or self.file.closed: self.file = open('main.py')\n"
        "        return self.file\nSTORE = Store()\n"
        "class Other:\n    def __init__(self, file): self.file = file",
        "",
        "return STORE.get().name",
    ),
    "a file of the import that is opened again": source(
        LOG + "start()\ndef name(): return LOG.name", "", "x == 'a' and start(); return name()"
    ),
    "a file that a first use opens": source(
        LOG + "def name(): return LOG.name", "", "if LOG is None: start()\nreturn name()"
    ),
}


@pytest.mark.parametrize("name", CARRIED)
def test_it_is_carried_through_restores(node, tmp_path, name):
    write(tmp_path, main=CARRIED[name])
    steady = node.run(tmp_path, [*"abc"])[0]
    assert len(steady) == 3 and not re.match(r"\w+: ", str(steady[-1])), steady
    state = None
    for call, expected in zip("abc", steady, strict=True):
        [answer], state = node.run(tmp_path, [call], state)
        assert answer == expected


MEMORY = "import sqlite3", "sqlite3.connect(':memory:')"
REFUSED = {
    "DB.transaction": database("DB.execute('insert into t values (1)')"),
    "DB.transaction (of a file)": database("DB.execute('insert into t values (1)')", path="file"),
    "DB.temporary tables": database("DB.execute('create temp table u (x)')"),
    "IT.tables": first_use(*MEMORY, "IT.execute('create table t (x)')"),
    "It.it.tables": cached(*MEMORY, "self.it.execute('create table t (x)')"),
    "IT.spent": first_use(API, "Api()", "IT.spent += 1"),
    "IT.seen": first_use(API, "Api()", "IT.seen.append(x)"),
    "IT._headers (of a subclass)": first_use(API, "Api()", "IT.headers['a'] = x"),
    "IT._headers": first_use("import httpx", "httpx.Client()", "IT.headers['a'] = x"),
    "It.it._headers": cached("import httpx", "httpx.Client()", "self.it.headers['a'] = x"),
    "It.it._name": cached("", "threading.Thread()", "self.it.name = x"),
    "IT.a": first_use("import types", "types.ModuleType('plugin')", "vars(IT)[x] = 1"),
    "LOG (in place of the import's)": source(
        "LOG = open('main.py')\ndef start(mode):\n    global LOG\n    LOG = open('main.py', mode)\n"
        "def note(): LOG.read()",
        "",
        "start('rb')",
    ),
    "LOG (in place of a block's)": source(
        LOG + "def log():\n    if LOG is None: start()\n    return LOG\n"
        "def switch(mode):\n    global LOG\n    LOG = open('main.py', mode)",
        "",
        "log(); switch('rb')",
    ),
    "LOG": source(LOG + "def note(x): LOG and LOG.read()", "", "start()"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_what_a_restore_would_lose_is_refused_by_name_in_new_sessions(node, tmp_path, name):
    write(tmp_path, main=REFUSED[name])
    [answer], state = node.run(tmp_path, ["a"])
    assert state is None
    assert answer.startswith(f"BadRequest: {name.partition(' (')[0]} cannot be saved")
    assert node.run(tmp_path, ["a"], rules=2)[0] == [None]


def test_so_is_a_later_change_to_a_resource_in_a_dict(node, tmp_path):
    use = "if 'one' not in IT: IT['one'] = Api()\nif x == 'b': IT['one'].spent = 1"
    write(tmp_path, main=source(API + "\nIT = {}", "", use))
    first, second = node.run(tmp_path, [*"ab"])[0]
    assert first is None and second.startswith("BadRequest: IT.spent cannot be saved")


def test_a_deploy_that_gives_a_database_a_file_does_not_overwrite_that(node, tmp_path):
    write(tmp_path, main=database(ADD + ROWS))
    state = node.run(tmp_path, ["a"])[1]
    write(tmp_path, main=database(ADD + ROWS, path="file"))
    node.run(tmp_path, ["b"])
    assert node.run(tmp_path, ["c"], state)[0] == [[[1, "b"], [2, "c"]]]


def test_a_database_takes_no_secret_of_the_node_to_the_ledger(node, tmp_path):
    write(tmp_path, main=database("x = os.environ['A_TOKEN']\n" + ADD))
    [answer], _ = node.run(tmp_path, ["a"], env={"A_TOKEN": "sk-0123456789"})
    assert "it holds the secret A_TOKEN" in answer


def test_a_resource_in_a_cached_property_can_be_copied_and_pickled(tmp_path):
    body = "@functools.cached_property\ndef twice(self): return numpy.vectorize(abs)"
    use = "return int(pickle.loads(pickle.dumps(copy.deepcopy(self.twice)))(-1))"
    write(tmp_path, main=source("import copy, pickle, numpy", body, use))
    with nodes(1) as [node]:
        assert node.run(tmp_path, [*"ab"])[0] == [1, 1]
