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
CURSOR = (
    "import sqlite3\nC = sqlite3.connect(':memory:', isolation_level=None).cursor()\n"
    "C.execute('create table t (x)')"
)
DENY = "DB.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_PRAGMA))\n"
ANSWERS = "httpx.Client(transport=httpx.MockTransport(lambda _: httpx.Response(200)))"
ORDER = "class Order:\n    def __init__(self): self._state = 'new'"
FILES = "FILES = {}\ndef start(name): FILES[name] = open('main.py')\n"
PROSE = "Delivery takes 30 days. It's free, {name}!"


def once(setting, look):
    return database(f"if x == 'a': {setting}\nreturn {look}")


def guarded(test, use, first="None", name="IT"):
    """The client is made by a function that the method calls."""
    top = f"import httpx\nIT = {first}\ndef client():\n    global IT\n"
    return source(f"{top}    if {test}: {name} = {ANSWERS}\n    return {name}", "", use)


CLIENTS = "ALL = {}\ndef client(n):\n    if n not in ALL: ALL[n] = %s\n    return ALL[n]"


CARRIED = {
    "headers that are replaced before a late import": source(
        "import httpx\nAPI = httpx.Client()",
        "",
        "if x == 'a': API.headers = {'a': 'b'}; import tabnanny\nh = API.headers; return h['a']",
    ),
    "clients in a dict that are only used": source(
        "import httpx\n" + CLIENTS % ANSWERS, "", "client(1); client(x).get('http://a')"
    ),
    "the rows behind a cursor": source(
        CURSOR, "", "C.execute('insert into t values (?)', [x])\n" + ROWS.replace("DB", "C")
    ),
    "a pragma": once(
        "DB.execute('pragma foreign_keys = on')", "[*DB.execute('pragma foreign_keys')]"
    ),
    "a pragma that cannot be read": once(
        "DB.execute('pragma case_sensitive_like = on')", "[*DB.execute('select ? like ?', 'aA')]"
    ),
    "rows that became read-only": database(
        "if x == 'a':\n    " + ADD + "    DB.execute('pragma query_only = on')\n" + ROWS
    ),
    "a row factory": once(
        "DB.row_factory = sqlite3.Row", "str(type(DB.execute('select 1').fetchone()))"
    ),
    "an isolation level": once("DB.isolation_level = None", "DB.isolation_level"),
    "an attached file": once(
        "DB.executescript('attach \"more\" as more; create table if not exists more.u (y)')",
        "[*DB.execute('select * from u')]",
    ),
    "the settings and functions of a first-use block": database(
        "global READY\nif not READY:\n    DB.row_factory = lambda _, row: row[0]\n"
        "    DB.create_function('one', 0, lambda: 1); READY = True\n"
        "return DB.execute('select one()').fetchone()",
        "READY = False",
    ),
    "a database that is only read behind an authorizer": database(ROWS, DENY),
    "a large file that is only read behind one": database(
        "return [*DB.execute('select 1')]",
        "with DB: DB.execute('insert into t values (zeroblob(5000000))')\n" + DENY,
        "file",
    ),
    "a guarded file that another connection changes": database(
        "sqlite3.connect('file').execute(f'create index if not exists {x} on t (x)')", DENY, "file"
    ),
    "a key of the object's beside a file that it reads": source(
        "HEADERS = {1: 2}", "", "open('main.py').read()\nHEADERS['key'] = x + '-0123456789'"
    ),
    "rows from before an authorizer": database("if x == 'a':\n    " + ADD + "else: " + DENY + ROWS),
    "rows behind a later authorizer": database(DENY + ADD + ROWS),
    "rows behind a progress handler that has run out": database(
        "DB.set_progress_handler(None, 1)\n" + ADD + "rows = [*DB.execute('select * from t')]\n"
        "DB.set_progress_handler(lambda: 1, 1); return rows"
    ),
    "a file behind a later authorizer": database(DENY + ADD, path="file"),
    "a login of a first-use block": source(
        "import httpx\nAPI, READY = httpx.Client(), False",
        "",
        "global READY\nif not READY: API.auth = 'a', 'b'; READY = True\nreturn API.auth is None",
    ),
    "a login that is a value": source(
        "import requests\nAPI = requests.Session()",
        "",
        "if x == 'a': API.auth = x, x\nreturn API.auth",
    ),
    "a client that is made unless it is open": guarded(
        "IT is None or IT.is_closed", "return client().get('http://a').status_code"
    ),
    "an update of an attribute that a client has too": guarded(
        "IT is None", "self._state = 0; self._state += 1; client().get('http://a')"
    ),
    "another object's attribute that a client has too": source(
        f"import httpx\nIT = None\n{ORDER}",
        "",
        f"global IT\nif IT is None: IT = {ANSWERS}\n"
        "order = Order(); order._state = x; IT.get('http://a')",
    ),
    "files in a dict that each call opens": source(FILES, "", "start(x); return FILES[x].name"),
    "files in a dict that are opened if missing": source(
        FILES + "def name(): return FILES[1].name", "", "if 1 not in FILES: start(1)\nreturn name()"
    ),
    "a file that is opened in either branch": source(
        "LOG = None",
        "",
        "global LOG\nif x == 'a': LOG = open('main.py')\nelse: LOG = open('main.py', 'rb')\n"
        "return LOG.name",
    ),
    "a file that is opened and used in one branch": source(
        "LOG = None", "", "global LOG\nif x != 'b': LOG = open('main.py'); return LOG.name"
    ),
    "files in a list that is only closed": source(
        "ALL = []\ndef end():\n    for each in ALL: each.close()", "", "ALL.append(open('main.py'))"
    ),
    "files in a dict that two helpers serve": source(
        FILES + "def get(name): return FILES[name]", "", "start(x); return get(x).name"
    ),
    "a file that a loop opens": source(
        "LOG = None", "", "global LOG\nfor _ in x: LOG = open('main.py')\nreturn LOG.name"
    ),
    "a client that each call replaces": source(
        "import httpx\nIT = None",
        "",
        "global IT\nif IT is not None: IT.close(); IT = None\n"
        "IT = httpx.Client(); IT.headers['a'] = x",
    ),
    "a setting that a function gives with each use": source(
        "import sqlite3\nIT = None\ndef db():\n    global IT\n"
        "    if IT is None: IT = sqlite3.connect('file')\n"
        "    IT.row_factory = sqlite3.Row\n    return IT",
        "",
        "return db().execute('select 1 as a').fetchone()['a']",
    ),
    "hooks and handlers": source(
        "import httpx, logging\nAPI, LOG = httpx.Client(), logging.getLogger('a')",
        "",
        "API.event_hooks = {'request': [lambda _: None]}; LOG.handlers = [logging.StreamHandler()]",
    ),
    "rows behind an authorizer of functions": database(
        ADD + ROWS, DENY.replace("PRAGMA", "FUNCTION")
    ),
    "threads in a list": source(
        "ALL = []\ndef wait():\n    for each in ALL: each.join()",
        "",
        "ALL.append(threading.Thread())",
    ),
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
    "ALL._headers (of a second client)": source(
        "import httpx\n" + CLIENTS % ANSWERS, "", "client(1); client(2).headers['a'] = x"
    ),
    "ALL._headers (of the first of two)": source(
        "import httpx\n" + CLIENTS % ANSWERS, "", "client(1).headers['a'] = x; client(2)"
    ),
    "ALL.tables (of a second database)": source(
        "import sqlite3\n" + CLIENTS % MEMORY[1],
        "",
        "client(1); client(2).execute('create table t (x)')",
    ),
    "IT._headers (once it is opened again)": guarded(
        "IT is None or IT.is_closed", "client().close(); client().headers['a'] = x"
    ),
    "API._auth": source("import httpx\nAPI = httpx.Client()", "", "API.auth = 'ann', x"),
    "API._auth (after a late import)": source(
        "import httpx\nAPI = httpx.Client()", "", "API.auth = 'ann', x; import tabnanny"
    ),
    "IT._auth": first_use("import httpx", "httpx.Client()", "IT.auth = 'ann', x"),
    "IT._default_headers": first_use(
        "import aiohttp", "aiohttp.ClientSession()", "IT.headers['a'] = x"
    ),
    "IT._headers (unless it is open)": guarded(
        "IT is None or IT.is_closed", "client().headers['a'] = x"
    ),
    "IT._headers (unless it is true)": guarded("not IT or IT.is_closed", "client().headers[x] = x"),
    "IT._headers (in a dict)": guarded("1 not in IT", "client().headers['a'] = x", "{}", "IT[1]"),
    "IT._headers (in the method)": source(
        "import httpx\nIT = None",
        "",
        "global IT\nif IT is None or IT.is_closed: IT = httpx.Client()\nIT.headers['a'] = x",
    ),
    "IT.tables (of a context manager)": source(
        "import contextlib, sqlite3\nIT = None\n@contextlib.contextmanager\ndef db():\n"
        "    global IT\n    if IT is None: IT = sqlite3.connect(':memory:')\n    yield IT",
        "",
        "with db() as it: it.execute('create table t (x)')",
    ),
    "IT.foreign_keys": first_use(*MEMORY, "IT.execute('pragma foreign_keys = on')"),
    "IT.row_factory": first_use(*MEMORY, "IT.row_factory = sqlite3.Row"),
    "DB.row_factory": database("DB.row_factory = lambda _, row: row"),
    "DB.rows": database(ADD, DENY),
    "DB.rows (of a new table)": database("DB.execute('create table u as select 1')", DENY),
    "DB.rows (of a dropped table)": database("DB.execute('drop table t')", DENY),
    "DB.rows (of one that is lifted)": database("DB.set_authorizer(None)\n" + ADD, DENY),
    "DB.rows (of one that ignores)": database(ADD, DENY.replace("int(", "2 * int(")),
    "FILES": source(FILES + "def read(name): return FILES.get(name)", "", "start(x)"),
    "FILES (of one function)": source(
        "FILES = []", "", "if x == 'a': FILES.append(open('main.py'))\nlen(FILES)"
    ),
    "LOG (of one function)": source(
        "LOG = None", "", "global LOG\nif x == 'a': LOG = open('main.py')\nLOG and LOG.read()"
    ),
    "LOG (that is only tested)": source(
        LOG + "def name():\n    if LOG: return LOG.name", "", "if x == 'a': start()\nname()"
    ),
    "HEADERS": source(
        "HEADERS = {'accept': 'text'}",
        "",
        "if 'key' not in HEADERS: HEADERS['key'] = open('main.py').read()",
    ),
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


@pytest.mark.parametrize(
    "made", ["httpx.Client()", "requests.Session()", "type('A', (), {'headers': {1: 2}})"]
)
def test_a_header_that_a_block_reads_from_a_file_is_read_again(node, tmp_path, made):
    use = "global UP\nif not UP: API.headers['Authorization'] = open('key').read(); UP = True\n"
    top = f"import httpx, requests\nAPI, UP = {made}, False"
    write(tmp_path, main=source(top, "", use + "return API.headers['Authorization']"))
    state = None
    for key in ("sk-0123456789", "sk-9876543210"):
        (tmp_path / "key").write_text(key)
        answers, state = node.run(tmp_path, [*"ab"], state)
        assert answers == [key, key] and key.encode() not in state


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


def test_a_deploy_that_renames_a_database_is_refused_until_it_keeps_the_old_name(node, tmp_path):
    write(tmp_path, main=(code := database(ADD + ROWS)))
    state = node.run(tmp_path, ["a"])[1]
    write(tmp_path, main=(code := code.replace("DB", "NOTES")))
    assert "database DB, which is gone, and NOTES" in node.run(tmp_path, ["b"], state)[0][0]
    write(tmp_path, main=code + "DB = NOTES")
    assert node.run(tmp_path, ["b"], state)[0] == [[[1, "a"], [2, "b"]]]
    write(tmp_path, main=code.replace(" t ", " u ").replace(" t'", " u'"))
    assert node.run(tmp_path, ["b"], state)[0] == [[[1, "b"]]], "it is another database"


@pytest.mark.parametrize(
    ("name", "file", "text", "is_saved"),
    [
        ("T", "terms", PROSE, True),
        ("T", "terms", "# Regeln\n\n- Antworte höflich, und nenne die Größe.", True),
        ("T", "terms", "sk-0123456789abcdef", False),
        ("T", "terms", "my login is hunter2hunter2", False),
        ("T", "terms", "user = ann\npw = seagull", False),
        ("T", "terms", "user: ann\npassword: seagull", False),
        ("T", "password", "correct horse battery staple", False),
        ("SECRET", "terms", "correct horse battery staple", False),
    ],
)
def test_words_that_are_read_on_first_use_stay_the_same_and_a_secret_is_read_again(
    node, tmp_path, name, file, text, is_saved
):
    use = f"global {name}\nif {name} is None: {name} = open({file!r}).read()\nreturn {name}"
    write(tmp_path, main=source(f"{name} = None", "", use))
    (tmp_path / file).write_text(text)
    state = node.run(tmp_path, ["a"])[1]
    (tmp_path / file).write_text(later := text + "x")
    assert node.run(tmp_path, ["b"], state)[0] == [text if is_saved else later]
    assert (text.encode() in state) is is_saved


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
