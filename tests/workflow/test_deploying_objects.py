"""A deploy or an upgrade changes nothing that an object holds, and runs no part of `__init__`."""

import pytest

from stoker.protocol import stored
from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@pytest.fixture
def deploy(node, tmp_path):
    """Lines that end in `# old` go with the deploy, and those that end in `# new` come with it."""

    def version(modules, without):
        def text(source):
            return "\n".join(line for line in source.split("\n") if not line.endswith(without))

        write(tmp_path, **{name: text(source) for name, source in modules.items()})

    def run(main, versions="on", modules=None, **arguments):
        """One call in a new process for each letter. Returns the answers."""
        answers, state = [], None
        for letter in versions:
            version({"main": main, **(modules or {})}, "# new" if letter == "o" else "# old")
            [answer], state = node.run(tmp_path, [len(answers)], state, **arguments)
            answers.append(answer)
        return answers

    return run


def with_init(init, more=""):
    lines = "".join(f"\n        {line}" for line in init.split("\n"))
    return f"""
def limit(it): it.added = 3  # new
class It:
    def __init__(self, names=()):
        self.lines, self.by = [], {{"a": []}}{lines}
    {more}
    def use(self, x):
        self.lines.append(x); self.by["a"].append(x)
        return getattr(self, "added", "none")
"""


@pytest.mark.parametrize(
    ("init", "more", "added"),
    [
        ("self.added = []; self.fill()  # new", "def fill(self): self.added += 'ab'", ["a", "b"]),
        ("if not names: self.rise()  # new", "def rise(self): self.added = 'admin'", "none"),
        ("self.usual(); self.added = 5  # new", "def usual(self): self.added = 9", 5),
        ("names.sort()\nself.added = names[0]  # new", "", "al"),
        ("self.added = [self.lines, self.by['a']]  # new", "", [[0, 1], [0, 1]]),
        ("if not names: self.added = 2  # old\nself.added = 1  # new", "", 1),
        ("setattr(self, 'add' + 'ed', 3)  # new", "", 3),
        ("limit(self)  # new", "", 3),
        ("open('main.py').close()", "def close(self): self.added = 'closed'  # new", "none"),
    ],
)
def test_an_added_attribute_is_what_a_new_object_has(deploy, init, more, added):
    assert deploy(with_init(init, more), names=["zoe", "al"])[1] == added


@pytest.mark.parametrize("wraps", ["", "@functools.wraps(init)"])
@pytest.mark.parametrize("where", ["wrapper", "init", "setter"])
def test_all_the_code_that_constructs_an_object_counts(deploy, wraps, where):
    line = dict.fromkeys(["wrapper", "init", "setter"], "pass") | {where: "self.added = 1  # new"}
    main = f"""
def logged(init):
    {wraps}
    def wrapper(self):
        init(self)
        {line["wrapper"]}
    return wrapper
class It:
    @logged
    def __init__(self):
        self.size = 0
        {line["init"]}
    size = property()
    @size.setter
    def size(self, size):
        self._size = size
        {line["setter"]}
    def use(self, x): return vars(self)
"""
    assert deploy(main)[1] == {"_size": 0, "added": 1}


ACTS = "with open('log', 'a') as log: log.write('made ')\n"


@pytest.mark.parametrize(
    ("init", "more", "added"),
    [
        ("pass", "def write(self): self.added = 1  # new", "none"),
        ("print('changed')  # new", "", "none"),
        ("if not names: self.added = 1\nprint('changed')  # new", "", "none"),
        ("self.added = {'a': [1]}  # new", "", {"a": [1]}),
        ("self.added = collections.defaultdict(list)  # new", "", {}),
        ("self.added = names  # new", "", ["al"]),
        ("self.added = os.sep  # new", "", "/"),
        ("limit(self)  # new", "", 3),
    ],
)
def test_what_init_does_outside_is_never_done_again(deploy, tmp_path, init, more, added):
    assert deploy(with_init(ACTS + init, more), "onn", names=["al"])[1:] == [added] * 2
    assert (tmp_path / "log").read_text() == "made "


@pytest.mark.parametrize(
    "act",
    [
        ACTS,
        "os.system('echo made >> log')\n",
        "import subprocess; subprocess.run('echo made >> log', shell=True)\n",
        "LOG.write('made '); LOG.flush()\n",
    ],
)
def test_an_attribute_that_needs_those_effects_is_refused_and_nothing_is_lost(
    deploy, tmp_path, act
):
    main = "LOG = open('log', 'a')" + with_init(act + "self.added = len(names)  # new")
    _, refusal, rolled_back = deploy(main, "ono")
    assert refusal.startswith("BadRequest: It.added is new") and rolled_back == "none"
    assert (tmp_path / "log").read_text().split() == ["made"]


def test_unchanged_construction_is_not_even_tried(deploy):
    """A trial that ran would find another attribute."""
    main = """
class It:
    def __init__(self):
        if os.path.exists("__marker__"): self.added = 1
    def use(self, x):
        open("__marker__", "w").close()
        x += 1  # new
        return list(vars(self))
"""
    assert deploy(main, "oon") == [[], [], []]


def test_a_deploy_runs_no_finalizer_and_leaves_globals_alone(deploy, tmp_path):
    main = """
JOBS = []
class It:
    def __init__(self):
        JOBS.append("pay")
        self.added = len(JOBS)  # new
    def __del__(self): open("finalized", "w").close()
    def use(self, x): return JOBS.pop() if JOBS else self.added
"""
    assert deploy(main) == ["pay", 1] and not (tmp_path / "finalized").exists()


@pytest.mark.parametrize(
    "head",
    [
        "@dataclasses.dataclass\nclass Doc:",
        "@dataclasses.dataclass(slots=True, frozen=True)\nclass Doc:",
        "import pydantic\nclass Doc(pydantic.BaseModel):",
        "import msgspec\nclass Doc(msgspec.Struct):",
    ],
)
def test_a_record_gains_and_loses_fields(deploy, head):
    main = f"""{head}
    title: str
    tags: frozenset = frozenset({{8, 1}})  # old
    size: int = 5  # new
class It:
    def use(self, x):
        if x == 0: self.doc = Doc(title="t")
        return repr(self.doc)
"""
    assert deploy(main)[1] == "Doc(title='t', size=5)"


@pytest.mark.parametrize(
    ("line", "answer"),
    [
        ("self.seen = []", {"name": "a", "seen": []}),
        ("if not name: self.seen = []", {"name": "a"}),
        ("self.seen = name * 2", "BadRequest: a saved Helper has no value for its new `seen`"),
    ],
)
def test_an_ordinary_class_gains_a_constant_attribute(deploy, line, answer):
    main = f"""
class Helper:
    def __init__(self, name):
        self.name = name
        {line}  # new
class It:
    def use(self, x):
        if x == 0: self.helper = Helper("a")
        return vars(self.helper)
"""
    found = deploy(main)[1]
    assert found.startswith(answer) if type(answer) is str else found == answer


def test_a_dataclass_can_become_a_model_and_back(deploy):
    main = """
import pydantic
@dataclasses.dataclass  # old
class Doc:  # old
class Doc(pydantic.BaseModel):  # new
    title: str
class It:
    def use(self, x):
        if x == 0: self.doc = Doc(title="")
        self.doc.title += str(x)
        return [vars(self.doc), self.doc == Doc(title=self.doc.title)]
"""
    assert deploy(main, "ono")[1:] == [[{"title": "01"}, True], [{"title": "012"}, True]]


def test_what_only_newer_code_knows_survives_a_visit_to_older_code(deploy):
    main = """
import decimal, enum
class Kind(enum.Enum):
    OLD = 1
    CARD = 2  # new
@dataclasses.dataclass(frozen=True)  # new
class Payment:  # new
    kind: Kind  # new
    amount: decimal.Decimal  # new
SEEN = []  # new
class It:
    def use(self, x):
        return "old"  # old
        vars(self).setdefault("paid", {})[x] = Payment(Kind.CARD, decimal.Decimal(x))
        SEEN.append(self.paid[x])
        return [list(self.paid), SEEN == list(self.paid.values()), SEEN[0] is self.paid[1]]
"""
    assert deploy(main, "onoon")[-1] == [[1, 4], True, True]


def test_a_value_whose_class_is_gone_fails_only_the_call_that_uses_it(deploy):
    main = """
class Doc: pass  # old
class It:
    def use(self, x):
        self.doc = Doc()  # old
        return x == 2 and self.doc.title
"""
    _, unused, used = deploy(main, "onn")
    assert unused is False and used.startswith("BadRequest: the object holds a saved Doc")


COUNTS = """
class State:
    def __init__(self, name=""): self.name, self.count = name, 0
    def add(self, n): self.count += n; return self.count
def counter():
    total = 0
    def count(n):
        nonlocal total
        total += n; return total
    return count
"""


@pytest.mark.parametrize(
    ("top", "use"),
    [
        ("a, b = counter(), counter()", "a(5)  # new\nreturn b(1)"),
        ("A = State()\nB = A", "return A.add(1)  # old\nreturn B.add(1)"),
        ("A = B = State()  # old\nB = State()  # new", "return B.add(1)"),
        (
            "ALL = [State('a'), State('b')]\nALL.reverse()  # new",
            "return next(each for each in ALL if each.name == 'a').add(1)",
        ),
        (
            "ALL = (State('a'), State('b'))\nALL = (State('c'), *ALL)  # new",
            "return next(each for each in ALL if each.name == 'a').add(1)",
        ),
        ("BY = {'b': []}\nBY = {'a': [], **BY}  # new", "BY['b'].append(x); return len(BY['b'])"),
        ("GONE = []  # old\nN = [0]", "GONE.append(x)  # old\nN[0] += 1; return N[0]"),
    ],
)
def test_each_variable_goes_on_from_its_own_value(deploy, top, use):
    body = use.replace("\n", "\n        ")
    main = f"{COUNTS}{top}\nclass It:\n    def use(self, x):\n        {body}"
    assert deploy(main, "onn") == [1, 2, 3]


def test_an_object_keeps_what_it_took_from_a_table_that_a_deploy_changes(deploy):
    main = """
PRICES = {"tea": {"cents": 300}}
PRICES["tea"]["cents"] = 400  # new
class It:
    def use(self, x):
        if x == 0: self.bought = PRICES["tea"]
        return [self.bought["cents"], PRICES["tea"]["cents"], self.bought is PRICES["tea"]]
"""
    assert deploy(main, "oon")[1:] == [[300, 300, True], [300, 400, False]]


@pytest.mark.parametrize("form", ["import {} as books\nadd = books.add", "from {} import add"])
def test_modules_that_are_renamed_together_keep_their_variables(node, tmp_path, form):
    main = form + "\nclass It:\n    def use(self, x): return add(x)"
    books = "SOLD = []\ndef add(x): SOLD.append(x); return SOLD"
    write(tmp_path, main=main.format("books"), books=books)
    state = node.run(tmp_path, ["tea"])[1]
    write(tmp_path, main_v1=main.format("books_v1"), books_v1=books)
    assert node.run(tmp_path, ["jam"], state, module="main_v1")[0] == [["tea", "jam"]]


def test_an_old_snapshot_is_not_emptied_by_a_renamed_module(node, tmp_path):
    main = "import books_v1 as books\nclass It:\n    def use(self, x): return books.SOLD"
    write(tmp_path, main=main, books_v1="SOLD = []")
    [answer], _ = node.run(tmp_path, [1], stored.encode({"books:.SOLD": ["list", "tea"]}))
    assert answer.startswith("BadRequest: the object has changed books.SOLD")


HOOKS = """
class It:
    def __init__(self): self.text = ""
    def snapshot(self): return self.text.encode()  # new
    def restore(self, saved): self.text = saved.decode("latin-1")  # new
    def use(self, x): self.text += str(x); return self.text
"""


def test_a_class_can_be_given_its_own_snapshots_but_cannot_lose_them(deploy):
    *answers, refusal = deploy(HOOKS, "onno")
    assert answers == ["0", "01", "012"] and "still needs `restore`" in refusal


@pytest.mark.parametrize("more", [{}, {"~unset-1": ""}], ids=["format 1", "format 2"])
def test_restore_is_never_given_an_old_snapshot_of_stokers(node, tmp_path, more):
    state = stored.encode({"text": "a"} | more)
    for main in (HOOKS, HOOKS.replace("encode()", "encode('latin-1')")):
        write(tmp_path, main=main)
        assert node.run(tmp_path, [1], state, rules=2 if more else 1)[0] == ["a1"]


@pytest.mark.parametrize("rules", [1, 2])
def test_an_upgrade_gives_restore_its_own_bytes_though_they_look_like_stokers(
    node, tmp_path, rules
):
    main = """
from stoker.protocol import stored
class It:
    def __init__(self): self.n = 0
    def snapshot(self): return stored.encode({"n": str(self.n)})
    async def restore(self, saved): self.n = int(stored.decode(saved, dict)["n"])
    def use(self, x): return self.n
"""
    write(tmp_path, main=main)
    assert node.run(tmp_path, [1], stored.encode({"n": "21"}), rules=rules)[0] == [21]


LOADS_LATE = """
import dotenv, logging, pathlib, signal, subprocess, tempfile
class It:
    def __init__(self):
        {}
        dotenv.load_dotenv("settings")
        signal.signal(signal.SIGALRM, self.late)
        os.system("touch notes; echo again >> runs")
        self.added = 1  # new
    def late(self, *_): ...
    def use(self, x): return [os.getenv("A_KEY"), signal.getsignal(signal.SIGALRM) == self.late]
"""


@pytest.mark.parametrize(
    "effect",
    [
        "tempfile.mkdtemp(dir='.')",
        "tempfile.NamedTemporaryFile(dir='.')",
        "open('notes', 'w').close()",
        "pathlib.Path('notes').write_text('new'); assert open('notes').read() == 'new'",
        "logging.FileHandler('notes').stream.write('more')",
        "os.remove('notes')",
        "subprocess.run(['true'], check=True)",
    ],
)
def test_an_upgrade_keeps_what_init_set_up_after_an_effect(node, tmp_path, effect):
    (tmp_path / "settings").write_text("A_KEY=sk-0123456789")
    (tmp_path / "notes").touch()
    state, main = stored.encode({":init-1": True, "~unset-1": ""}), LOADS_LATE.format(effect)
    for code in (main.replace("self.added = 1", ""),) * 2 + (main,) * 2:
        write(tmp_path, main=code)
        answers, state = node.run(tmp_path, [1], state, rules=2)
        assert answers == [["sk-0123456789", True]]
        assert b"sk-0123456789" not in state
    assert (tmp_path / "runs").read_text() == "again\n" * 4, "once a restore, as in format 2"


@pytest.mark.parametrize("state", [stored.encode({":init-1": True}), None], ids=["old", "later"])
def test_an_upgrade_keeps_the_client_and_the_library_that_such_an_init_set_up(
    node, tmp_path, state
):
    main = """
import csv, dotenv, sqlite3
DB, PENDING, CONF = None, [], {}
def change(): CONF['a'] = 1
class It:
    def __init__(self):
        global DB
        dotenv.load_dotenv("settings")
        DB = sqlite3.connect("db")
        csv.register_dialect("excel", delimiter=";")
        PENDING.append("pay")
        if not CONF: CONF.update(dotenv.dotenv_values("more"))
    def __del__(self): os.remove("settings")
    def use(self, x):
        if not x: return PENDING.clear()
        assert os.environ["REGION"] == "eu" and CONF == {"SIZE": "3"}
        return [*DB.execute("select 1"), csv.get_dialect("excel").delimiter, PENDING]
"""
    write(tmp_path, main=main)
    (settings := tmp_path / "settings").write_text("A_KEY=sk-0123456789\nREGION=eu")
    (tmp_path / "more").write_text("SIZE=3")
    state = state or node.run(tmp_path, [0], rules=2)[1]
    for _ in range(3):
        answers, state = node.run(tmp_path, [1], state, rules=2)
        assert answers == [[[1], ";", []]] and settings.exists()


@pytest.mark.parametrize(("rules", "kind"), [(1, "str"), (2, "str"), (3, "Status")])
def test_an_enum_in_a_text_field_becomes_text_only_in_old_sessions(node, tmp_path, rules, kind):
    main = """
import enum, pydantic
class Status(str, enum.Enum): DONE = "done"
@dataclasses.dataclass(frozen=True)
class Task:
    text: str
    status: Status
class Note(pydantic.BaseModel):
    text: str = ""
ALL: list[str] = []
Pair = collections.namedtuple("Pair", "a b")
class It:
    tasks: dict[str, Task]
    pair: tuple[str, set[str]]
    note: Note
    def use(self, x):
        if x == 1:
            done = Status.DONE
            self.tasks, self.note = {done: Task(done, done)}, Note()
            self.pair = Pair(done, {done})
            self.same, self.note.text = self.tasks, done
            return ALL.append(done)
        [(key, task)] = self.tasks.items()
        assert self.same is self.tasks and task.status is Status.DONE
        assert (type(self.pair) is tuple) is (type(key) is str)
        texts = key, task.text, self.pair[0], *self.pair[1], self.note.text, *ALL
        return [type(each).__name__ for each in texts]
"""
    write(tmp_path, main=main)
    state = node.run(tmp_path, [1], rules=rules)[1]
    assert node.run(tmp_path, [2], state, rules=rules)[0] == [[kind] * 6]
    assert node.run(tmp_path, [1, 2], rules=rules)[0][1] == [kind] * 6


@pytest.mark.parametrize("more", [{}, {"~unset-1": "spent"}], ids=["format 1", "format 2"])
def test_an_upgrade_gives_an_object_nothing_that_it_did_not_have(node, tmp_path, more):
    main = """
class It:
    def __init__(self, admin):
        self.lines, self.spent = [], 50
        open("log", "w").close()
        if admin: self.promote()
    def promote(self): self.rights = "all"
    def close(self): self.closed = True
    def spend(self): delattr(self, "spent")
    def use(self, x): return vars(self)
"""
    write(tmp_path, main=main)
    (tmp_path / "log").write_text("kept")
    unset = {key: f"{value} rights closed" for key, value in more.items()}
    state = stored.encode({"lines": ["list", 1], "user:7": 7} | unset)
    assert node.run(tmp_path, [1], state, admin=False)[0] == [{"lines": [1], "user:7": 7}]
    assert (tmp_path / "log").read_text() == "kept"


DENIED = """
import sqlite3
DB = sqlite3.connect("db", isolation_level=None)
DB.execute("create table if not exists denied as select 'rm' as word")
def ask(query):
    try: return DB.execute(query).fetchall()
    except sqlite3.Error: return []
"""


def test_a_trial_reads_a_database_that_the_import_opened(deploy):
    main = DENIED + with_init("self.added = ask('select * from denied')  # new")
    assert deploy(main)[1] == [["rm"]]


@pytest.mark.parametrize(
    ("top", "init"),
    [
        (DENIED, "self.added = ask('delete from denied returning word')"),
        (
            "R, W = os.pipe(); os.write(W, b'x')\ndef ask():\n"
            "    try: return len(os.read(R, 1))\n    except OSError: return 0",
            "self.added = ask()",
        ),
    ],
)
def test_a_fallback_for_an_error_that_only_the_trial_has_is_never_kept(deploy, top, init):
    _, refusal, rolled_back = deploy(top + with_init(f"{init}  # new"), "ono")
    assert "uses a file or a connection that was already open" in refusal and rolled_back == "none"


def test_a_trial_has_a_loop_if_the_construction_had_one(deploy):
    init = "import asyncio; asyncio.get_running_loop()\nself.added = len(names)  # new"
    assert deploy(with_init(init), names=["al"])[1] == 1


def inbox(init, use):
    return f"""
BOXES, ALL = {{}}, []
class It:
    def __init__(self):
        self.n = 0
        {init}  # new
    def use(self, x):
        {use}
        return getattr(self, "box", None)
"""


def test_a_new_attribute_stays_one_with_its_entry_in_a_global(deploy):
    main = inbox("self.box = BOXES.setdefault('a', [])", "x and BOXES['a'].append(x)")
    assert deploy(main, "onn") == [None, [1], [1, 2]]


@pytest.mark.parametrize(
    ("init", "use"),
    [
        ("self.box = BOXES.setdefault('a', [])", "BOXES.setdefault('a', []).append(x)"),
        ("self.box = []; ALL.append(self.box)", "pass"),
    ],
)
def test_a_new_attribute_that_would_part_from_a_global_is_refused(deploy, init, use):
    _, refusal, rolled_back = deploy(inbox(init, use), "ono")
    assert "also keeps a part of one in" in refusal and rolled_back is None


@pytest.mark.parametrize(("value", "found"), [("'gone'", "NEW"), ("enum.auto()", "BadRequest")])
def test_a_member_is_found_by_its_text_but_not_by_its_number(deploy, value, found):
    main = f"""
import enum
class State(enum.Enum):
    OLD = {value}  # old
    NEW = {value}  # new
class It:
    def use(self, x):
        self.state = State.OLD  # old
        return self.state.name
"""
    assert deploy(main)[1].startswith(found)


@pytest.mark.parametrize("handler", ["self.ring", "ring"])
def test_an_upgrade_keeps_the_signal_handler_that_init_set(node, tmp_path, handler):
    main = f"""
import signal
RUNG = []
def ring(*_): RUNG.append("a")
class It:
    def __init__(self):
        self.name = "new"
        signal.signal(signal.SIGUSR1, {handler})
    def ring(self, *_): RUNG.append(self.name)
    def use(self, x):
        signal.raise_signal(signal.SIGUSR1)
        return RUNG
"""
    write(tmp_path, main=main)
    answers, state = node.run(tmp_path, [1], stored.encode({"name": "a", ":init-1": True}))
    assert answers == [["a"]] and node.run(tmp_path, [2], state)[0] == [["a", "a"]]


@pytest.mark.parametrize(
    "second",
    [
        "dotenv.load_dotenv('b')",
        "os.environ['B_KEY'] = open('b').read()[6:]",
        "self.more()",
        "Settings()",
    ],
)
def test_an_upgrade_keeps_what_init_loaded_on_both_sides_of_an_effect(node, tmp_path, second):
    main = f"""
import dotenv
def load(): dotenv.load_dotenv("b")
class Settings:
    def __init__(self): load()
class It:
    def more(self): load()
    def __init__(self):
        dotenv.load_dotenv("a")
        os.system("true")
        {second}
        os.system("echo again >> runs")
    def use(self, x): return [os.getenv("A_KEY"), os.getenv("B_KEY")]
"""
    write(tmp_path, main=main)
    for name in "ab":
        (tmp_path / name).write_text(f"{name.upper()}_KEY=sk-0123456789{name}")
    state = stored.encode({":init-1": True})
    for _ in range(2):
        answers, state = node.run(tmp_path, [1], state, rules=2)
        assert answers == [["sk-0123456789a", "sk-0123456789b"]]
    assert (tmp_path / "runs").read_text() == "again\n" * 2


def test_an_upgrade_gives_restore_its_own_bytes_even_if_it_writes_a_file(node, tmp_path):
    main = """
import tempfile
from stoker.protocol import stored
class It:
    def __init__(self): self.n, self.file = 0, tempfile.mkdtemp(dir=".") + "/n"
    def snapshot(self): return stored.encode({"n": open(self.file).read()})
    def restore(self, saved):
        self.n = int(stored.decode(saved, dict)["n"])
        with open(self.file, "w") as file: file.write(str(self.n))
        with open("log", "a") as file: file.write("restored")
    def use(self, x): return self.n
"""
    write(tmp_path, main=main)
    assert node.run(tmp_path, [1], stored.encode({"n": "21"}), rules=1)[0] == [21]
    assert (tmp_path / "log").read_text() == "restored"


def test_an_upgrade_keeps_attributes_that_are_named_like_variables(node, tmp_path):
    write(tmp_path, main="class It:\n    def use(self, x): return vars(self)")
    held = {"https://a.test/b": 1, "http://a.test": 2, "file:notes.txt": 3, "n": 4}
    assert node.run(tmp_path, [1], stored.encode(held), rules=1)[0] == [held]


@pytest.mark.parametrize(
    ("load", "read"),
    [
        ("os.environ['URL'] = open('env').read()[4:]", "os.environ['URL']"),
        ("os.system('true'); os.environ['URL'] = open('env').read()[4:]", "os.environ['URL']"),
        ("dotenv.load_dotenv('env'); self.url = os.environ.pop('URL')", "self.url"),
        ("dotenv.load_dotenv('env'); URLS.append(os.environ.pop('URL'))", "URLS[0]"),
        ("dotenv.load_dotenv('env'); os.environ['URL'] += ''", "os.environ['URL']"),
        ("dotenv.load_dotenv('env'); os.environ['URL'] += '2'", "os.environ['URL'][:-1]"),
    ],
)
def test_an_old_session_s_init_runs_again_only_where_it_did(node, tmp_path, load, read):
    main = f"""
import dotenv
URLS = []
class It:
    def __init__(self): self._load(); open("notes", "w").close()
    def _load(self): {load}
    def use(self, x):
        with open("notes", "a") as notes: notes.write(x)
        return [open("notes").read(), {read}]
"""
    write(tmp_path, main=main)
    (tmp_path / "env").write_text("URL=" + (url := "postgres://ann:pw0123456789@db.test/shop"))
    state = None
    for notes in ("a", "ab", "abc"):
        answers, state = node.run(tmp_path, [notes[-1]], state, rules=2)
        assert answers == [[notes, url]]


@pytest.mark.parametrize("then", ["URLS.append(os.environ.pop('URL'))", "os.environ['URL'] += '2'"])
def test_a_secret_that_no_restore_would_load_is_refused_at_once(node, tmp_path, then):
    main = f"""
import dotenv
URLS = []
class It:
    def __init__(self): dotenv.load_dotenv("env"); {then}
    def use(self, x): return 1
"""
    write(tmp_path, main=main)
    (tmp_path / "env").write_text("URL=postgres://ann:pw0123456789@db.test/shop")
    [refusal], _ = node.run(tmp_path, ["a"])
    assert "when the app is imported" in str(refusal)


@pytest.mark.parametrize(
    "again",
    ["os.environ['A_KEY'] = os.getenv('A_KEY')", "dotenv.load_dotenv('env', override=True)"],
)
def test_a_secret_that_init_loaded_can_be_set_to_what_it_was(node, tmp_path, again):
    main = f"""
import dotenv
class It:
    def __init__(self): dotenv.load_dotenv("env"); {again}
    def use(self, x): key = os.getenv("A_KEY"); dotenv.load_dotenv("env", override=1); return key
"""
    write(tmp_path, main=main)
    (tmp_path / "env").write_text("A_KEY=sk-0123456789")
    state = None
    for _ in range(3):
        answers, state = node.run(tmp_path, ["a"], state)
        assert answers == ["sk-0123456789"] and b"sk-0123456789" not in state


def test_a_method_s_variable_is_saved_although_init_had_loaded_the_same(node, tmp_path):
    main = """
import dotenv
class It:
    def __init__(self): dotenv.load_dotenv("env")
    def use(self, x):
        if x: os.environ["MODEL"] = x
        return os.environ["MODEL"]
"""
    write(tmp_path, main=main)
    (tmp_path / "env").write_text("MODEL=small-model-1")
    _, state = node.run(tmp_path, ["small-model-1"])
    (tmp_path / "env").write_text("MODEL=large-model-2")
    assert node.run(tmp_path, [""], state)[0] == ["small-model-1"]


@pytest.mark.parametrize("change", ["os.environ['URL'] += '2'", "del os.environ['URL']"])
@pytest.mark.parametrize("rules", [2, 3])
def test_a_method_s_change_to_a_loaded_secret_is_saved_or_refused(node, tmp_path, change, rules):
    main = f"""
URLS = []
class It:
    def __init__(self): os.environ["URL"] = open("url").read(); URLS.append(os.environ["URL"])
    def use(self, x):
        if x: {change}
        return [os.getenv("URL"), *URLS]
"""
    write(tmp_path, main=main)
    (tmp_path / "url").write_text(url := "postgres://ann:pw0123456789@db.test/shop")
    _, first = node.run(tmp_path, [0], rules=rules)
    [changed], state = node.run(tmp_path, [1], first, rules=rules)
    if rules == 3:
        assert "when the app is imported" in changed
        changed, state = [url, url], first
    assert changed[1] == url and node.run(tmp_path, [0], state, rules=rules)[0] == [changed]


@pytest.mark.parametrize("name", [":a.b", "~draft", "https://a.test/b"])
@pytest.mark.parametrize("notes", [{}, {"~mends-1": ["typed", b"null", {}]}])
def test_an_upgrade_keeps_an_attribute_of_any_name(node, tmp_path, name, notes):
    """Format 1 has mends if a value has two names, or is annotated."""
    write(tmp_path, main="class It:\n    def use(self, x): return vars(self)")
    assert node.run(tmp_path, [1], stored.encode({name: 1} | notes), rules=1)[0] == [{name: 1}]


MAKES_A_POINT = """
import typing
class Point(typing.NamedTuple): x: int
class It:
    def __init__(self):
        self.at = Point(0)
        if os.path.exists('log'): self.resumed = True
    def use(self, x): open('log', 'a').close(); return list(vars(self))
"""


def test_a_named_tuple_does_not_make_init_seem_changed(node, tmp_path):
    write(tmp_path, main=MAKES_A_POINT)
    _, state = node.run(tmp_path, ["a"])
    write(tmp_path, main=MAKES_A_POINT + "# Another release")
    assert node.run(tmp_path, ["b"], state)[0] == [["at"]]


BY_PATH = """
import importlib.util
spec = importlib.util.spec_from_file_location("plugin", "plugin.py")
spec.loader.exec_module(plugin := importlib.util.module_from_spec(spec))
HOOKS, set_up = [plugin.set_up], plugin.set_up"""
RESUMES = "if os.path.exists('log'): self.resumed = True"
LISTS = "open('log', 'a').close()\nreturn list(vars(self))"


def after_a_deploy(folder, main, new_main, plugin, new_plugin):
    write(folder, main=main, plugin=plugin)
    with nodes(1) as [node]:
        _, state = node.run(folder, ["a"])
        write(folder, main=new_main + "\n# Another release", plugin=new_plugin)
        return node.run(folder, ["b"], state)[0][0]


def test_a_deploy_reaches_a_plugin_that_was_loaded_by_its_path(tmp_path):
    main = source(BY_PATH, "def __init__(self):\n    for hook in HOOKS: hook(self)", LISTS)
    plugins = "def set_up(it): pass", "def set_up(it): it.fee = 5"
    assert after_a_deploy(tmp_path, main, main, *plugins) == ["fee"]


def test_a_plugin_that_was_loaded_by_its_path_does_not_make_init_seem_changed(tmp_path):
    main = source(BY_PATH, f"def __init__(self):\n    set_up(self)\n    {RESUMES}", LISTS)
    assert after_a_deploy(tmp_path, main, main, *["def set_up(it): pass"] * 2) == []


def test_a_deploy_that_leaves_alone_an_init_that_imports_adds_no_attribute(tmp_path):
    init = "def __init__(self):\n    import plugin\n    if os.path.exists('log'): self.resumed = 1"
    main = source("", init, "open('log', 'a').close()\nreturn list(vars(self))")
    write(tmp_path, main=main, plugin="")
    with nodes(1) as [node]:
        first, state = node.run(tmp_path, ["a"])
        write(tmp_path, main=main + "\n# Another release")
        assert node.run(tmp_path, ["b"], state)[0] == first
