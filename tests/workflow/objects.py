"""Stateful objects in stand-ins for worker processes. A fresh import stands for a fresh process."""

import itertools
import json
import linecache
import sys
import textwrap
import types

from stoker.workflow.objects.graph import stored
from stoker.workflow.objects.lifecycle import Lifecycle

HEAD = """\
import asyncio, collections, dataclasses, datetime, functools, itertools, queue, random, threading
from typing import ClassVar
"""
_numbers = itertools.count()


def finish(coroutine):
    """The result of a coroutine that never waits."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("it waited")


def save(instance):
    return finish(Lifecycle(type(instance), alone=False).snapshot(instance))


def load(cls, state):
    return finish(Lifecycle(cls, alone=False).open(state, dict))


def is_empty(state):
    """Whether a snapshot holds an object with no attributes, and nothing else."""
    snapshot = stored.decode(state)
    graph = snapshot.state
    return graph.nodes == [stored.Node("object")] and not (graph.edits or snapshot.settings)


class Process:
    """Holds the class `It` of `source`. Its module has another name each time."""

    def __init__(self, source, alone=True, **given):
        name, source = f"stateful_{next(_numbers)}", HEAD + textwrap.dedent(source)
        self.module = sys.modules[name] = types.ModuleType(name)
        linecache.cache[name] = len(source), None, source.splitlines(keepends=True), name
        vars(self.module).update(given)
        exec(compile(source, name, "exec"), vars(self.module))
        self.lifecycle = Lifecycle(self.module.It, alone)

    def open(self, state=None, **arguments):
        return Object(self.lifecycle, finish(self.lifecycle.open(state, lambda: arguments)))


class Object:
    def __init__(self, lifecycle, instance):
        self.lifecycle, self.instance, self.state = lifecycle, instance, None

    async def run(self, *args):
        value = json.dumps(await self.lifecycle.run(self.instance.use, *args))
        self.state = await self.lifecycle.snapshot(self.instance)
        return json.loads(value)

    def use(self, *args):
        return finish(self.run(*args))
