"""Finds out whether a host would park a stored session, without acting on any of its calls."""

from collections.abc import Iterator, Mapping

from stoker.host.core import upgrades
from stoker.host.storage.history import History, child_start
from stoker.protocol.sharding import id_in
from stoker.workflow.app import App
from stoker.workflow.calls import AgentRun, Call, CallKind, Parked, RunStart
from stoker.workflow.rules import following


def why_parks(key: str, history: History, was_at_rest: bool, apps: Mapping[str, App]) -> str:
    """Empty if the session would go on. `apps` is by version.

    Agents' code runs in this process. No tool, method or model is called."""
    if reason := upgrades.why_unknown(history, apps):
        return reason
    app, starts = apps[history.opened.version], [history.first_start(id_in(key))]
    in_doubt, doubt = upgrades.needs_adoption(history) and not was_at_rest, ""
    try:
        while starts:
            start = history.current_start(starts.pop())
            run = app.begin(start)
            try:
                replay = _Replay(run, start, history)
                if was_at_rest and (reason := upgrades.why_ends(start, run.ended)):
                    return reason
                if in_doubt and not run.is_plain():
                    doubt = doubt or upgrades.why_in_doubt(start)
                replay.open_snapshots(app)
                starts += replay.children()
            finally:
                run.close()
    except Parked as parked:
        return str(parked)
    return doubt


class _Replay:
    """One agent, taken to the end of its journal."""

    def __init__(self, run: AgentRun, start: RunStart, history: History) -> None:
        self._run, self._start = run, start
        self._open: dict[int, Call] = {}
        self._methods: dict[int, Call] = {}
        """The last call of each object."""
        run.start(True)
        self._take_calls()
        for entry in history.journals.get(start.agent, ()):
            run.feed(entry, True)
            self._open.pop(entry.index, None)
            self._take_calls()

    def _take_calls(self) -> None:
        for call in self._run.calls:
            self._open[call.index] = call
            if call.object is not None:
                self._methods[call.object.number] = call
        self._run.calls = []
        self._run.cancels.clear()

    def children(self) -> Iterator[RunStart]:
        calls = (call for call in self._open.values() if call.kind is CallKind.AGENT)
        return (child_start(self._start, call) for call in calls)

    def open_snapshots(self, app: App) -> None:
        """Raises `Parked` if the next call of one of its objects would."""
        for call in self._methods.values() if self._run.ended is None else ():
            if call.object is not None and call.object.state is not None:
                with following(self._start.loop_rules):
                    if reason := app.routines[call.name].why_parked(call.object.state):
                        raise Parked(reason)
