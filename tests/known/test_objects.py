"""Open bugs in the state of objects."""

import pytest

from stoker.protocol import stored
from tests.sandbox.rig import on, sandboxes, value
from tests.sandbox.test_deploys import settled
from tests.workflow.objects import Process
from tests.workflow.processes import nodes, write
from tests.workflow.test_first_use import flagged, lazy
from tests.workflow.test_inside_resources import API, DENY, database
from tests.workflow.test_objects import source
from tests.workflow.test_patched_environment import KEY, NEXT, after_a_restore
from tests.workflow.test_shared_objects import price_beside


def with_and_without_a_restore(folder, code, between=lambda: None):
    write(folder, main=code)
    with nodes(1) as [node]:
        [*_, steady], _ = node.run(folder, [*"ab"])
        [first], state = node.run(folder, ["a"])
        between()
        [moved], _ = node.run(folder, ["b"], state)
    refused = type(first) is str and first.startswith("BadRequest")
    return (None, None) if refused else (steady, moved)


LOST = {
    "a client whose block a later call skips": lazy(
        "open('main.py')", "if x == 'a': load()\nreturn IT is None"
    ),
    "a configuration that one method loads and uses, and another only uses": lazy(
        "[open('main.py').read()]",
        "if x == 'a': self.ask()\nreturn IT",
        body="def ask(self): return load()",
    ),
    "what a client's block took from a call": lazy(
        "threading.Thread(name=ALL[-1])", "ALL.append(x); return load().name", "ALL = []"
    ),
    "a login as another user, in place of a block's": flagged(
        "import requests\nS = requests.Session()\n"
        "def log_in(user): S.headers['token'] = user + '-0123456789'",
        "log_in('guest')",
        "ready()\nif x == 'a': log_in(x)\nreturn S.headers['token']",
    ),
    "a library's function": source(
        "import mimetypes",
        "",
        "if x == 'a': mimetypes.add_type('a/b', '.zz')\nreturn mimetypes.guess_type('f.zz')",
    ),
    "what `__init__` gives a library after it has loaded the environment": source(
        "import dotenv, io, mimetypes",
        "def __init__(self):\n    dotenv.load_dotenv(stream=io.StringIO('A=b'))\n"
        "    mimetypes.add_type('a/b', '.zz')",
        "return mimetypes.guess_type('f.zz')",
    ),
    "a client's cookie": source(
        API + "\nIT = Api()", "", "return IT.get('http://a.test').request.headers.get('cookie')"
    ),
    "a resource that a global object opens once": source(
        "class Store:\n    log = None\n    def start(self): self.log = open('main.py')\n"
        "IT = Store()",
        "",
        "if x == 'a': IT.start()\nreturn IT.log is None",
    ),
    "a resource behind a flag whose default is in its class": source(
        "class Store:\n    up = False\n    def start(self):\n        if not self.up:\n"
        "            self.url = 'a'; self.log = open('main.py'); self.up = True\nIT = Store()",
        "",
        "IT.start()\nreturn IT.url, hasattr(IT, 'log')",
    ),
    "a table behind an authorizer, beside a file": database(
        "if x == 'a': DB.execute('drop table t')\n"
        "return [*DB.execute('select 1 from sqlite_master')]",
        DENY + "OTHER = sqlite3.connect('file')",
    ),
    "a database's function": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:')",
        "",
        "if x == 'a': DB.create_function('one', 0, lambda: 1)\n"
        "return list(DB.execute('select one()'))",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore loses it, with no error")
@pytest.mark.parametrize("name", LOST)
def test_state_that_a_library_or_a_resource_keeps_is_saved_or_refused(tmp_path, name):
    steady, moved = with_and_without_a_restore(tmp_path, LOST[name])
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a secret")
def test_text_with_a_code_that_was_read_from_a_file_on_first_use_stays_the_same(tmp_path):
    (path := tmp_path / "terms").write_text("the terms of contract AB12345")
    code = source("T = None", "", "global T\nif T is None: T = open('terms').read()\nreturn T")
    steady, moved = with_and_without_a_restore(tmp_path, code, lambda: path.write_text("changed"))
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step skips a large table")
async def test_a_shared_object_does_not_see_a_passing_change_to_a_large_table(tmp_path):
    assert (await price_beside("set_price(1)", tmp_path)).value != b"1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only headers are searched")
@pytest.mark.parametrize("target", ["TOKEN", "HEADERS['key']"])
def test_a_secret_that_a_method_reads_into_a_global_is_not_saved(tmp_path, target):
    (tmp_path / "key").write_text("sk-0123456789")
    use = f"global TOKEN\ntext = open('key').read()\n{target} = text"
    write(tmp_path, main=source("TOKEN, HEADERS = None, {'accept': 'text'}", "", use))
    with nodes(1) as [node]:
        assert b"sk-0123456789" not in (node.run(tmp_path, ["a"])[1] or b"")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a test for a key is no first use")
@pytest.mark.parametrize("when", ["'token' not in S.headers", "True"])
def test_a_login_from_a_file_outside_a_first_use_block_is_not_refused(tmp_path, when):
    use = f"if {when}: S.headers['token'] = open('main.py').read()\nreturn 1"
    code = source("import requests\nS = requests.Session()", "", use)
    assert with_and_without_a_restore(tmp_path, code) == (1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a secret is known by its name")
@pytest.mark.parametrize(("name", "is_secret"), [("openai", True), ("stop_token", False)])
def test_what_only_init_loads_is_saved_unless_it_is_a_secret(tmp_path, name, is_secret):
    (tmp_path / "text").write_text("ab-0123456789")
    made = f"{{{name!r}: open('text').read()}}"
    write(tmp_path, main=lazy(made, "return IT", body="def __init__(self): load()"))
    with nodes(1) as [node]:
        assert (b"ab-0123456789" in (node.run(tmp_path, ["a"])[1] or b"")) is not is_secret


STORED = {
    "a block that names a changed global": lazy(
        "LAST and {'api_key': open('key').read()}", "LAST[0] = x; load()", "LAST = ['']"
    ),
    "a header from the import's text": source(
        "import requests\nS, KEY = requests.Session(), open('key').read()",
        "",
        "S.headers['Authorization'] = 'Bearer ' + KEY",
    ),
    "headers that a block replaces whole": flagged(
        "import httpx\nS = httpx.Client()", "S.headers = {'token': open('key').read()}", "ready()"
    ),
    "a service's token in a dict": source(
        "H = {'accept': 'text'}", "", "H['token'] = os.popen('cat key').read()"
    ),
    "a service's token in a header": source(
        "import requests\nS = requests.Session()",
        "",
        "S.headers['token'] = os.popen('cat key').read()",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not known for a file's")
@pytest.mark.parametrize("name", STORED)
def test_a_file_s_secret_is_not_saved(tmp_path, name):
    (tmp_path / "key").write_text("sk-0123456789")
    write(tmp_path, main=STORED[name])
    with nodes(1) as [node]:
        assert b"sk-0123456789" not in (node.run(tmp_path, ["a"])[1] or b"")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change may be meant to last")
def test_each_call_can_set_a_header_that_a_block_gave_a_default(tmp_path):
    top, use = "import requests\nS = requests.Session()", "ready(); S.headers['a'] = x; return 1"
    code = flagged(top, "S.headers['a'] = 'first'", use)
    assert with_and_without_a_restore(tmp_path, code) == (1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for the worker's")
def test_a_shared_object_finds_what_only_its_init_loaded():
    code = lazy("[1]", "return IT", body="def __init__(self): load()")
    (first := Process(code, alone=False).open()).use("a")
    assert Process(code, alone=False).open(first.state).use("b") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore runs all of it again")
def test_an_old_session_s_init_that_loads_the_environment_empties_its_file_once(tmp_path):
    (tmp_path / "env").write_text("A_KEY=sk-0123456789")
    init = "def __init__(self): dotenv.load_dotenv('env'); open('notes', 'w').close()"
    use = "with open('notes', 'a') as notes: notes.write(x)\nreturn open('notes').read()"
    write(tmp_path, main=source("import dotenv", init, use))
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, ["a"], rules=2)
        assert node.run(tmp_path, ["b"], state, rules=2)[0] == ["ab"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its guard is saved")
@pytest.mark.parametrize("effect", ["dotenv.load_dotenv('env')", "S.mount('a://', None)"])
def test_a_block_that_names_a_log_sets_up_its_library_again(tmp_path, effect):
    (tmp_path / "env").write_text("A_KEY=sk-0123456789")
    code = lazy(
        f"{{'text': open('main.py').read()}}; {effect}; len(LOG)",
        "load(); LOG.append(x)\nreturn os.getenv('A_KEY'), list(S.adapters)",
        "import dotenv, requests\nS, LOG = requests.Session(), []",
    )
    steady, moved = with_and_without_a_restore(tmp_path, code)
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the object's data")
def test_a_service_s_token_is_not_saved_although_its_flag_is_reset(tmp_path):
    (tmp_path / "key").write_text("sk-0123456789")
    top, block = (
        "import requests\nS = requests.Session()",
        "S.headers['token'] = os.popen('cat key').read()",
    )
    write(tmp_path, main=flagged(top, block, "global UP\nready(); UP = False"))
    with nodes(1) as [node]:
        assert b"sk-0123456789" not in node.run(tmp_path, ["a"])[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="attributes are known by name alone")
def test_two_blocks_can_each_give_a_client_its_auth(tmp_path):
    top = (
        "import httpx\nA, B = httpx.Client(verify=False), httpx.Client(verify=False)\nON = False\n"
    )
    top += (
        "def other():\n    global ON\n    if not ON:\n        B.auth = 'c', 'd'\n        ON = True"
    )
    code = flagged(top, "A.auth = 'a', 'b'", "ready(); other(); return 1")
    assert with_and_without_a_restore(tmp_path, code) == (1, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file that was loaded has changed")
def test_a_deploy_of_only_a_module_that_init_imports_adds_its_attribute(tmp_path):
    main = source(
        "", "fee = 0\ndef __init__(self): import fees; fees.set_up(self)", "return self.fee"
    )
    write(tmp_path, main=main, fees="def set_up(it): pass")
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, ["a"])
        write(tmp_path, fees="def set_up(it): it.fee = 5")
        assert node.run(tmp_path, ["b"], state)[0] == [5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only new sessions are searched")
def test_an_old_session_saves_no_login_from_a_file(tmp_path):
    (tmp_path / "key").write_text("sk-0123456789")
    use = "S.headers['token'] = open('key').read()"
    write(tmp_path, main=source("import requests\nS = requests.Session()", "", use))
    with nodes(1) as [node]:
        assert b"sk-0123456789" not in node.run(tmp_path, ["a"], rules=2)[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the block is taken for a login")
def test_an_old_session_s_login_block_empties_its_file_once(tmp_path):
    (tmp_path / "key").write_text("sk-0123456789")
    block = "S.headers['Authorization'] = open('key').read(); open('notes', 'w').close()"
    use = "ready()\nwith open('notes', 'a') as notes: notes.write(x)\nreturn open('notes').read()"
    write(tmp_path, main=flagged("import requests\nS = requests.Session()", block, use))
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, ["a"], rules=2)
        assert node.run(tmp_path, ["b"], state, rules=2)[0] == ["ab"]


NAMESAKES = """
import dataclasses
class Api:
    ready = False
    def start(self):
        if not self.ready:
            self.lock = threading.Lock()
            self.ready = True
@dataclasses.dataclass
class Order:
    ready: bool = False
API, ORDER = Api(), Order()"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="attributes are known by name alone")
def test_a_record_keeps_a_flag_that_is_named_like_a_block_s(tmp_path):
    use = "if x == 'a': API.start(); ORDER.ready = True\nreturn ORDER.ready"
    assert with_and_without_a_restore(tmp_path, source(NAMESAKES, "", use)) == (True, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a library was the last to set it")
def test_a_patch_does_not_hide_a_secret_that_a_restore_would_lose(tmp_path):
    (tmp_path / "key").write_text("sk-0123456789")
    use = """\
if x == 'a':
    os.environ['A_KEY'] = open('key').read()
    with patch.dict(os.environ): pass
return os.getenv('A_KEY')"""
    code = source("from unittest.mock import patch", "", use)
    steady, moved = with_and_without_a_restore(tmp_path, code)
    assert moved == steady


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is no longer known as `__init__`'s"
)
@pytest.mark.parametrize(
    "processes", [["delete", "load"], ["switch", "load"], ["switch import load"]], ids=str
)
def test_a_variable_that_a_method_loads_again_survives_a_restore(tmp_path, processes):
    (tmp_path / "env").write_text("A_KEY=sk-0123456789\nMODEL=large-model-2")
    use = """\
if x == 'delete': del os.environ['A_KEY']
if x == 'switch': os.environ['MODEL'] = 'other-model-3'
if x == 'import': import plugin
if x == 'load': dotenv.load_dotenv('env', override=True)
return os.getenv('A_KEY'), os.getenv('MODEL')"""
    init = "def __init__(self): dotenv.load_dotenv('env')"
    write(tmp_path, main=source("import dotenv", init, use), plugin="")
    state = None
    with nodes(1) as [node]:
        for calls in processes:
            [*_, last], state = node.run(tmp_path, calls.split(), state)
        assert node.run(tmp_path, ["read"], state)[0] == [last]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its code cannot be compared yet")
def test_a_deploy_that_leaves_alone_an_init_that_calls_a_late_helper_adds_no_attribute(tmp_path):
    init = "def __init__(self):\n    import plugin; plugin.set_up()\n"
    init += "    if os.path.exists('log'): self.resumed = 1"
    main = source("", init, "open('log', 'a').close()\nreturn list(vars(self))")
    write(tmp_path, main=main, plugin="def set_up(): pass")
    with nodes(1) as [node]:
        first, state = node.run(tmp_path, ["a"])
        write(tmp_path, main=main + "\n# Another release")
        assert node.run(tmp_path, ["b"], state)[0] == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the import is repeated")
def test_a_variable_that_a_late_import_loaded_stays_deleted(tmp_path):
    (tmp_path / "env").write_text("A_KEY=sk-0123456789")
    write(tmp_path, config="import dotenv\ndotenv.load_dotenv('env')")
    use = "if x == 'a': del os.environ['A_KEY']\nreturn ['A_KEY' in os.environ]"
    code = source("", "def __init__(self): import config", use)
    assert with_and_without_a_restore(tmp_path, code) == ([False], [False])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its first value is known")
def test_a_key_that_replaces_one_of_init_s_is_not_saved(tmp_path):
    (tmp_path / "one").write_text("A_KEY=sk-9876543210")
    (tmp_path / "two").write_text("A_KEY=sk-0123456789")
    init = "def __init__(self): dotenv.load_dotenv('one')"
    use = "dotenv.load_dotenv('two', override=True)\nG['k'] = os.getenv('A_KEY')"
    write(tmp_path, main=source("import dotenv\nG = {}", init, use))
    with nodes(1) as [node]:
        assert b"sk-0123456789" not in (node.run(tmp_path, ["a"])[1] or b"")


IMPORTS_LATE = """
import stoker
app = stoker.App("cart")
@app.stateful(shared={shared})
class Cart:
    fee = 0
    def __init__(self): import fees; fees.set_up(self)
    async def read(self) -> int: return self.fee
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="missing code looks unchanged")
@pytest.mark.parametrize("shared", [False, True])
async def test_a_second_deploy_reaches_a_helper_that_init_imports(tmp_path, shared):
    made = None
    for release, body in enumerate(["pass", "pass", "cart.fee = 5"], 1):
        app = tmp_path / "cart.py"
        app.write_text(f"{IMPORTS_LATE.format(shared=shared)}# Release {release}")
        (tmp_path / "fees.py").write_text(f"def set_up(cart): {body}")
        async with sandboxes(app=str(app)) as rig:
            rig.bind()
            target = on(release, made, send_state=True) if made else on(1)
            made = await settled(rig, "Cart.read", target=target)
    assert value(made) == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing undoes the import's")
def test_an_old_session_s_key_can_be_another_during_an_import(tmp_path):
    change = "was = os.getenv('A_KEY'); os.environ['A_KEY'] = 'dummy'; import plugin; "
    change += "os.environ['A_KEY'] = was"
    assert after_a_restore(tmp_path, "dotenv.load_dotenv('one')", change, rules=2) == (KEY, KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 1 could name an attribute so")
def test_an_old_session_s_class_variable_that_is_gone_is_no_attribute(tmp_path):
    write(tmp_path, main="class It:\n    def use(self, x): return vars(self)")
    with nodes(1) as [node]:
        assert node.run(tmp_path, [1], stored.encode({":Stats.hits": 1}), rules=1)[0] == [{}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is left out, and not refused")
def test_an_old_session_keeps_a_key_that_a_method_read_from_a_file(tmp_path):
    init = "dotenv.load_dotenv('one'); dotenv.load_dotenv('two', override=True)"
    change = "os.environ['A_KEY'] = dotenv.dotenv_values('one')['A_KEY']"
    assert after_a_restore(tmp_path, init, change, rules=2) == (KEY, KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the node's value is known")
def test_a_key_that_init_loads_in_place_of_the_node_s_is_not_saved(tmp_path):
    (tmp_path / "env").write_text(f"A_KEY={KEY}")
    init = "def __init__(self): dotenv.load_dotenv('env', override=True)"
    write(tmp_path, main=source("import dotenv\nG = {}", init, "G['k'] = os.getenv('A_KEY')"))
    with nodes(1) as [node]:
        assert KEY.encode() not in (node.run(tmp_path, ["a"], env={"A_KEY": NEXT})[1] or b"")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python does not announce a write")
def test_a_block_that_writes_to_an_open_file_is_refused_or_runs_once(tmp_path):
    top = "LOG = open('log', 'a', buffering=1)"
    write(tmp_path, main=flagged(top, "LOG.write('paid\\n')", "ready()"))
    with nodes(1) as [node]:
        if state := node.run(tmp_path, ["a"])[1]:
            node.run(tmp_path, ["b"], state)
    assert (tmp_path / "log").read_text() == "paid\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its flag is left out")
def test_an_old_session_s_block_that_empties_a_file_runs_once(tmp_path):
    use = "ready()\nwith open('notes', 'a') as notes: notes.write(x)\nreturn open('notes').read()"
    write(tmp_path, main=flagged("", "open('notes', 'w').close()", use))
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, ["a"], rules=2)
        assert node.run(tmp_path, ["b"], state, rules=2)[0] == ["ab"]
