"""A design that lost: a sandbox refuses a call that changes a library's private state.

It applies the rehearsal's check, widened to the libraries' own modules, to pairs of calls. The
first of each pair needs the change in a later call, and the second does not. It prints which would
be refused. See journal/private-state-of-libraries.md.
"""

import mimetypes
import os
import re
import sys
import types
from functools import cache

import httpx

from stoker.testing.private import PrivateState


def serve(request):
    name = "login" if request.url.path == "/login" else "route"
    return httpx.Response(200, headers={"Set-Cookie": f"{name}=abc"})


API = httpx.Client(base_url="http://shop.test", transport=httpx.MockTransport(serve))
ticket, square = cache(os.urandom), cache(lambda number: number**2)
ROOTS = [
    (API, "the client"),
    (ticket, "a cache"),
    (square, "a cache"),
    (vars(mimetypes), "mimetypes"),
    (vars(re), "re"),
]
CALLS = {
    "needed:     a login's cookie": lambda: API.post("/login"),
    "not needed: a load balancer's cookie": lambda: API.get("/items"),
    "needed:     a cached random ticket": lambda: ticket(16),
    "not needed: a cached square": lambda: square(16),
    "needed:     mimetypes.add_type": lambda: mimetypes.add_type("text/odd", ".odd"),
    "not needed: mimetypes.guess_type": lambda: mimetypes.guess_type("a.txt"),
    "not needed: re.match": lambda: re.match("a+b", "ab"),
}

for title, call in CALLS.items():
    if not os.fork():
        state = PrivateState(types.SimpleNamespace(made=(), jars=(), opaque=ROOTS), ())
        call()
        changed = sorted(set(state.changed()))
        print(f"{title:40}", f"refused for {', '.join(changed)}" if changed else "allowed")
        sys.stdout.flush()
        os._exit(0)
    os.wait()
