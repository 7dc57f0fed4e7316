"""Saves and loads objects in the test's own process."""

from stoker.workflow.objects.lifecycle import Lifecycle, LiveObject, forget_classes


def finish(coroutine):
    """The result of a coroutine that never waits."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("it waited")


def save(instance):
    forget_classes()
    return finish(Lifecycle(type(instance)).snapshot(LiveObject(instance)))


def load(cls, state):
    lifecycle = Lifecycle(cls)
    return finish(lifecycle.call(finish(lifecycle.open(state, dict)), lambda it: it, {}))
