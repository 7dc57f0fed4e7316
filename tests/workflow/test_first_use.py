"""What a first-use block reads or sets is left out only if it would come back the same."""

import json

import pytest

from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source

KEY = "sk-0123456789"
FILES = {
    "key": KEY + "\n",
    "login.json": json.dumps({"user": "ann", "token": KEY}),
    "model.json": json.dumps({"tokenizer": "cl100k_base", "sort_key": "created_at"}),
    "ends.json": json.dumps({"eos_token": "<|endoftext|>"}),
    "words": "refund, invoice, billing",
}
READ, FROM_JSON = "open('key').read().strip()", "json.load(open('login.json'))['token']"
CONFIG, FROM_A_SERVICE = "json.load(open('model.json'))", f"''.join(reversed({KEY[::-1]!r}))"
CLIENTS = ["httpx.Client(verify=False)", "requests.Session()"]
LOGIN = "API.headers['Authorization']"


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@pytest.fixture
def run(node, tmp_path):
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)

    def calls(code, *args, **options):
        write(tmp_path, main="import httpx, json, requests\n" + code)
        return node.run(tmp_path, *args, env={"A_TOKEN": KEY[3:] + "-env"}, **options)

    return calls


def flagged(top, block, use, body=""):
    ready = f"def ready():\n    global UP\n    if not UP:\n        {block}\n        UP = True"
    return source(f"{top}\nUP = False\n{ready}", body, use)


def lazy(made, use, top="", body=""):
    load = f"def load():\n    global IT\n    if IT is None:\n        IT = {made}\n    return IT"
    return source(f"{top}\nIT = None\n{load}", body, use)


def check_carried(run, code):
    steady, state = run(code, [*"abc"])
    assert len(steady) == 3 and "Error" not in str(steady) and "BadRequest" not in str(steady)
    assert KEY[3:].encode() not in state
    state = None
    for call, expected in zip("abc", steady, strict=True):
        [answer], state = run(code, [call], state)
        assert answer == expected and KEY[3:].encode() not in state


def check_refused(run, code, words):
    answers, state = run(code, [*"ab"])
    assert answers[-1].startswith("BadRequest") and words in answers[-1]
    assert KEY.encode() not in (state or b"")
    assert "BadRequest" not in str(run(code, [*"ab"], rules=2)[0])


NOTE = "LOG = []\ndef note(line): LOG.append(line)"
AT_FIRST = "def __init__(self): load()"


def with_auth(call, then="", init="pass"):
    use, body = f"{call}\nreturn API.auth is None", f"def __init__(self): {init}"
    return flagged(f"API = {CLIENTS[0]}", "API.auth = 'a', 'b'", use, body) + "\n" + then


def with_a_reset_flag(setting):
    body = f"""
def begin(self, name):
    global UP
    if not UP:
        {setting} = 'projects/' + name
        UP = True
    return {setting}
def finish(self): global UP; UP = False
"""
    use = "if x == 'a': self.begin(x); self.finish()\nreturn API.headers.get('Project'), API.cert"
    return source(f"API, UP = {CLIENTS[1]}, False", body, use)


CARRIED = {
    "a block that reads a list of the calls": lazy(
        f"{CONFIG}, USERS[-1]", "USERS.append(x); return load()", "USERS = []"
    ),
    "one that reads the last call": lazy(
        f"{CONFIG}, USER", "global USER; USER = x; return load()", "USER = None"
    ),
    "one that adds to the calls' log": lazy(
        f"note('') or {CONFIG}", "note(x); load(); return LOG", NOTE
    ),
    "one that reads a row": lazy(
        f"{CONFIG}, BY['a'][-1]", "BY['a'].append(x); return load()", "BY = {'a': []}"
    ),
    "a configuration that only `__init__` loads": lazy(CONFIG, "return IT", body=AT_FIRST),
    "one whose block also sets up a library": lazy(
        f"API.mount('a://', API.adapters['http://']) or {CONFIG}",
        "load(); return list(API.adapters)",
        "API = requests.Session()",
        "def show(self): return IT",
    ).replace("\n    return IT", ""),
    "one that reads a log, and gives an `auth`": lazy(
        f"{CONFIG}; API.auth = 'a', 'b'; len(LOG)",
        "load(); LOG.append(x); return API.auth is None",
        f"API, LOG = {CLIENTS[0]}, []",
    ),
    "one that is read with a fallback": lazy(CONFIG, "return IT or {}", body=AT_FIRST),
    "one behind a property": lazy(
        CONFIG, "return self.it", body=AT_FIRST + "\nit = property(lambda self: IT)"
    ),
    "a secret that a public helper reads": lazy(
        READ, "load(); return self.show()", body="def show(self): return IT"
    ),
    "a header from an argument, with a reset flag": with_a_reset_flag("API.headers['Project']"),
    "a setting from an argument, with a reset flag": with_a_reset_flag("API.cert"),
    "an `auth` by an alias": with_auth("ensure()", "ensure = ready", "ready()"),
    "an `auth` by a list of hooks": with_auth("HOOKS[0]()", "HOOKS = [ready]", "ready()"),
    "an `auth` by the object's hooks": with_auth("self.hooks[0]()", init="self.hooks = [ready]"),
    "a tokenizer's settings": source(
        "H = {}", "", "H.update(json.load(open('ends.json')))\nreturn H"
    ),
    "one that has defaults": flagged(
        "IT = {'n': 1}", f"IT.update({CONFIG})", "return IT", "def __init__(self): ready()"
    ),
    "one with a secret of the environment": lazy(
        "{'token': os.environ['A_TOKEN']}", "return IT", body=AT_FIRST
    ),
    "a model that is made from lazy settings": lazy(
        "{'size': 3}",
        "global MODEL\nload()\nif MODEL is None: MODEL = numpy.ones(IT['size'])\nreturn len(MODEL)",
        "import numpy\nMODEL = None",
    ),
    "a secret whose path is in lazy settings": lazy(
        "{'at': 'key'}",
        "global T\nload()\nif T is None: T = open(IT['at']).read()\nreturn T",
        "T = None",
    ),
    "a secret whose path `__init__` sets": lazy(
        "open(AT[0]).read()", "return load()", "AT = []", "def __init__(self): AT.append('key')"
    ),
    "a token that is copied to `self`": lazy(
        "open('key').read()[:9]", "return self.it", body="def __init__(self): self.it = load()"
    ),
    "a secret that another method only tests for": lazy(
        READ, "return load()", body="def health(self): return IT is not None, bool(IT)"
    ),
    "a secret that is loaded in the other branch": lazy(
        READ, "if IT is not None:\n    found = IT\nelse:\n    found = load()\nreturn found"
    ),
    "a secret that a decorator loads": lazy(
        READ,
        "return self.ask()",
        "def ready(f):\n    def inner(self):\n        load()\n        return f(self)\n"
        "    return inner",
        "@ready\ndef ask(self): return IT",
    ),
    "a setting that only `__init__` gives": flagged(
        "API = requests.Session()",
        "API.max_redirects = 5",
        "return API.max_redirects",
        "def __init__(self): ready()",
    ),
    "keywords": source("H = {}", "", "H['keywords'] = open('words').read()\nreturn H"),
    "a configuration that each call reads": source("H = {}", "", f"H.update({CONFIG})\nreturn H"),
    "a token that the object keeps in a file too": source(
        "H = {}",
        "",
        "open('own', 'w').write(x + '-12345678'); text = open('own').read()\n"
        "H['token'] = text\nreturn H",
    ),
}


@pytest.mark.parametrize("name", CARRIED)
def test_it_is_carried_and_no_secret_is_saved(run, name):
    check_carried(run, CARRIED[name])


BYPASSED = "`use` can use it without coming to the block"
REFUSED = {
    "a secret that only `__init__` loads": (lazy(READ, "return IT", body=AT_FIRST), BYPASSED),
    "one under a secret's name": (
        lazy(f"{{'api_keys': [{FROM_JSON}]}}", "return IT", body=AT_FIRST),
        BYPASSED,
    ),
    "a dict's secret that only one call loads": (
        flagged("H = {1: 2}", f"H['token'] = {READ}", "if x == 'a': ready()\nreturn len(H)"),
        BYPASSED,
    ),
    "a secret of the last caller's": (
        lazy(f"{READ}, USERS[-1]", "USERS.append(x); return load()", "USERS = []"),
        "its block reads USERS",
    ),
    "a login from a file that an argument names, with a reset flag": (
        with_a_reset_flag(LOGIN).replace("'projects/' + name", "open(name and 'key').read()[:-1]"),
        "looks like a secret",
    ),
    "an `auth` that only `__init__` gives": (
        flagged(
            f"API = {CLIENTS[0]}",
            "API.auth = 'a', 'b'",
            "return str(API.auth)",
            "def __init__(self): ready()",
        ),
        "API._auth cannot be saved",
    ),
    "a client that only `__init__` makes": (
        lazy(CLIENTS[1], "return IT.max_redirects", body=AT_FIRST),
        "IT cannot be saved: it holds a resource that only `__init__` opens",
    ),
    "a log that a client's block adds to": (
        lazy(f"note('') or {CLIENTS[1]}", "if x == 'a': note(x); load()", NOTE),
        "LOG cannot be saved: a block that opens a resource sets it",
    ),
    "a setting that its block would undo": (
        flagged(f"API = {CLIENTS[1]}", "API.max_redirects = 5", "ready(); API.max_redirects = 9"),
        "a first-use block sets its 'max_redirects'",
    ),
}


@pytest.mark.parametrize("name", REFUSED)
def test_what_can_be_neither_left_out_nor_saved_is_refused_in_new_sessions(run, name):
    check_refused(run, *REFUSED[name])


def logged_in(use, text=READ, body=""):
    return flagged("API = CLIENT", f"{LOGIN} = {text}", use, body)


NAMED, ALL = "if x == 'a': API.headers['User'] = x\n", "return sorted(API.headers.items())"
HEADERS = {
    "one from before a login": logged_in(f"{NAMED}ready()\n{ALL}"),
    "one from after a login": logged_in(f"ready()\n{NAMED}{ALL}", FROM_JSON),
    "one beside a service's login": logged_in(f"ready()\n{NAMED}{ALL}", FROM_A_SERVICE),
    "one beside the import's login": source(f"API = CLIENT\n{LOGIN} = {READ}", "", NAMED + ALL),
    "the import's login, put back from a copy": source(
        f"API = CLIENT\n{LOGIN} = {READ}", "", f"API.headers.update(dict(API.headers))\n{ALL}"
    ),
    "a login from the environment, in one call": logged_in(
        f"if x == 'a': ready()\n{ALL}", "os.environ['A_TOKEN']"
    ),
    "a login beside a method that needs none": logged_in(
        f"ready()\n{ALL}", body="def health(self): API.get('http://a.test')"
    ),
    "a login that is renewed": logged_in(
        f"ready()\nif x == 'b': {LOGIN} = {FROM_A_SERVICE} + '2'\nreturn {LOGIN}[:9]"
    ),
    "a login whose flag a method resets": logged_in(f"global UP\nready(); UP = False\n{ALL}"),
    "a login and a logout": logged_in(
        f"ready(); was = {LOGIN}\nif x == 'b': self.leave()\nreturn was",
        body="def leave(self):\n    global UP\n    UP = False; API.headers.pop('Authorization')\n"
        "def close(self): API.close()",
    ),
    "two clients' logins": flagged(
        "API, B, ON = CLIENT, CLIENT, False\ndef other():\n    global ON\n"
        f"    if not ON: B.headers['token'] = {READ}; ON = True",
        f"{LOGIN} = {READ}",
        f"ready(); other(); return {LOGIN}, B.headers['token']",
    ),
    "a service's login beside another client's from a file": flagged(
        f"API, B = CLIENT, CLIENT\ndef other(): B.headers['Authorization'] = {READ}",
        f"{LOGIN} = {FROM_A_SERVICE}",
        f"ready()\n{ALL}",
    ),
    "a login that a helper's helper reads": flagged(
        f"API = CLIENT\ndef inner(): return {READ}\ndef outer(): return inner()",
        f"{LOGIN} = outer()",
        f"ready()\n{ALL}",
    ),
    "other cases, accents and deletions": source(
        "API = CLIENT",
        "",
        f"if x == 'a': API.headers['ACCEPT'] = 'é'; del API.headers['connection']\n{ALL}",
    ),
}


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("name", HEADERS)
def test_a_client_keeps_its_headers_and_its_login_is_not_saved(run, name, client):
    check_carried(run, HEADERS[name].replace("CLIENT", client))


LOGINS = {
    "in one call": (logged_in(f"if x == 'a': ready()\n{ALL}"), BYPASSED),
    "to a service, in one call": (
        logged_in(f"if x == 'a': ready()\n{ALL}", FROM_A_SERVICE),
        BYPASSED,
    ),
    "of a client that is used through `self`": (
        logged_in(
            "return len(self.api.headers)",
            FROM_A_SERVICE,
            "def __init__(self): self.api = API; ready()",
        ),
        BYPASSED,
    ),
    "that a caller replaces": (logged_in(f"ready()\nif x == 'b': {LOGIN} = x"), "would undo"),
    "from a part of a file": (
        source("API = CLIENT", "", f"{LOGIN} = 'Bearer ' + {FROM_JSON}"),
        "its 'Authorization' looks like a secret",
    ),
}


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("name", LOGINS)
def test_a_login_that_a_restore_would_not_repeat_is_refused(run, name, client):
    code, words = LOGINS[name]
    check_refused(run, code.replace("CLIENT", client), words)


def test_a_global_that_was_saved_ends_when_a_method_drops_it(run):
    top = "IT, ENDED = None, []\nclass Part:\n    def __del__(self): ENDED.append(1)"
    code = source(top, "", "global IT\nIT = Part()\nreturn len(ENDED)")
    assert run(code, [*"abc"])[0] == [0, 1, 2]


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("text", [READ, FROM_A_SERVICE])
def test_an_old_session_s_login_is_not_saved_either(run, client, text):
    code = logged_in(f"ready(); return {LOGIN}", text).replace("CLIENT", client)
    answers, state = run(code, ["a"], rules=2)
    assert answers == [KEY] and KEY.encode() not in state


def test_a_change_to_a_block_s_header_is_refused_after_a_restore_too(run):
    use = "ready()\nif x == 'b': API.headers['Project'] = x"
    code = flagged(f"API = {CLIENTS[1]}", "API.headers['Project'] = 'first'", use)
    assert "would undo" in run(code, ["b"], run(code, ["a"])[1])[0][0]


JOB = """
import subprocess
class Job:
    done = False
    def run(self):
        if not self.done:
            self.process = subprocess.Popen("echo paid >> log", shell=True)
            self.process.wait()
            self.done = True
JOB = Job()"""
GREETS = """\
if not STATE.greeted:
    print('paid', file=open('log', 'a'), flush=True)
    STATE.greeted = True"""


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("use", ["JOB.run()", GREETS], ids=["a method", "directly"])
def test_a_job_behind_a_flag_with_a_class_s_default_runs_once(run, tmp_path, use, rules):
    code = source(f"{JOB}\nclass State: greeted = False\nSTATE = State()", "", use)
    assert run(code, ["b"], run(code, ["a"], rules=rules)[1], rules=rules)[0] == [None]
    assert (tmp_path / "log").read_text() == "paid\n"


def test_an_old_session_s_login_block_credits_the_object_once(run):
    top = "import requests\nS, UP = requests.Session(), False\n"
    top += "class Book:\n    total = 0\n    def credit(self): self.total += 10"
    use = f"""\
global UP
if not UP:
    S.headers['Authorization'] = {READ}
    self.book.credit()
    UP = True
return self.book.total"""
    code = source(top, "def __init__(self): self.book = Book()", use)
    assert run(code, ["b"], run(code, ["a"], rules=2)[1], rules=2)[0] == [10]
