"""Programs whose snapshots of formats 2 and 3 are in `older-objects.json`.

Each release made one call, `It().use("a")`, of each program that it accepted. Never record again.
"""

from tests.workflow.processes import source

SECRET = "sk-0123456789abcdef"
MODULES = {"books": "SOLD = []", "plugin": "import main\nmain.L.append(1)"}


def _holds(top, value, use):
    return source(top, f"def __init__(self): self.it = {value}", f"return {use}")


ONLY_SELF = {
    "a row": _holds("T = {'tea': {'n': 3}}", "T['tea']", "self.it == {'n': 3}"),
    "a large table": _holds("T = {'a': list(range(5000))}", "T['a']", "self.it == T['a']"),
    "a client": _holds("LOCK = threading.Lock()", "LOCK", "self.it is LOCK"),
    "the app's client": _holds(
        "class Api:\n    def __init__(self): self.lock = threading.Lock()\nAPI = Api()",
        "API",
        "self.it is API",
    ),
    "a marker": _holds("NONE = object()", "NONE", "self.it is NONE"),
    "a late import": source("", "def __init__(self): import books", "return True"),
}
OUTSIDE = {
    "an entry": source("D = {'a': []}", "", "D['a'].append(x)"),
    "a position": source("T = [[], []]", "", "T[1].append(x)"),
    "another module": source("import books", "", "books.SOLD.append(x)"),
    "a record": source("class S: n = 0\nS1 = S()", "", "S1.n += 1"),
    "a deleted global": source("N = 1", "", "global N\nif x == 'a': del N"),
    "a folder": source("", "", "x == 'a' and os.chdir('/')"),
    "dotenv": source("import dotenv", "def __init__(self): dotenv.load_dotenv('env')", "pass"),
}
UNSAVABLE = {
    "a large row": _holds("T = {'a': {threading.Lock()}}", "next(iter(T['a']))", "1"),
    "a finalizer": _holds("class F:\n    def __del__(self): open('gone', 'w').close()", "F()", "1"),
}
REGISTERS = source("L = []", "def __init__(self): import plugin", "return L")
