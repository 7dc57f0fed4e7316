"""Finds out whether a host would park a stored session, without acting on any of its calls."""

from collections.abc import Iterator, Mapping

from stoker.host.core import upgrades
from stoker.host.storage.history import History, child_start
from stoker.protocol.sharding import id_in
from stoker.workflow.app import App
from stoker.workflow.calls import AgentFailed, Call, CallKind, Parked, RunStart
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.rules import following


def moves_on(key: str, history: History, was_at_rest: bool, apps: Mapping[str, App]) -> bool:
    """Whether it takes the first of `apps` as it wakes. Raises `Parked` if it must, and cannot."""
    offer = upgrades.offer_for(history, next(iter(apps)))
    if offer is None or not upgrades.has_stood(history, was_at_rest):
        return False
    start = history.current_start(history.first_start(id_in(key)))._replace(offer=offer)
    run = apps[upgrades.version_to_run(history, offer, apps)].begin(start)
    try:
        run.start(True)
        return run.ended is not None and run.ended.upgrades
    finally:
        run.close()


def why_parks(
    key: str, history: History, was_at_rest: bool, apps: Mapping[str, App], code: str
) -> str:
    """Empty if the session would go on. `apps` is by version, and `code` is their digest.

    Agents' code runs in this process. No tool, method or model is called."""
    if history.halted and not upgrades.halt_has_lapsed(history, code):
        return f"it is parked already: {history.halted}"
    try:
        if moves_on(key, history, was_at_rest, apps):
            history = upgrades.as_upgraded(history, next(iter(apps)), code)
            was_at_rest = False
    except Parked as parked:
        return str(parked)
    if reason := upgrades.why_unknown(history, apps):
        return reason
    app, trial = apps[history.opened.version], upgrades.trial_of(history, code, was_at_rest)
    starts = [history.first_start(id_in(key))._replace(trial=trial)]
    in_doubt, doubt = upgrades.needs_adoption(history) and not was_at_rest, ""
    try:
        while starts:
            start = history.current_start(starts.pop())
            run = app.begin(start)
            try:
                replay = _Replay(run, start, history)
                if start.trial is not None:
                    app.judge(run, start.trial)
                if run.ending.bug and history.has_rested and not run.ending.asked_to_stop:
                    raise AgentFailed(start.name, run.ending.bug)
                run.check_old_rules()
                if in_doubt and not run.is_plain():
                    doubt = doubt or upgrades.why_in_doubt(start)
                replay.open_snapshots(app, history)
                starts += replay.children()
            finally:
                run.close()
    except Parked as parked:
        return str(parked)
    return doubt


class _Replay:
    """One agent, taken to the end of its journal."""

    def __init__(self, run: WorkflowRun, start: RunStart, history: History) -> None:
        self._run, self._start = run, start
        self._open: dict[int, Call] = {}
        run.start(True)
        self._take_calls()
        for entry in history.journals.get(start.agent, ()):
            run.feed(entry, True)
            self._open.pop(entry.index, None)
            self._take_calls()

    def _take_calls(self) -> None:
        for call in self._run.calls:
            self._open[call.index] = call
        self._run.calls = []
        self._run.cancels.clear()

    def children(self) -> Iterator[RunStart]:
        calls = (call for call in self._open.values() if call.kind is CallKind.AGENT)
        return (child_start(self._start, call) for call in calls)

    def open_snapshots(self, app: App, history: History) -> None:
        """Raises `Parked` if the next call of one of its objects would."""
        for held in self._run.objects if self._run.ended is None else ():
            lent = history.loan(held.lent or (self._start.agent, held.number)).saved
            if (state := (lent or held).state) is not None:
                with following(self._start.loop_rules):
                    if reason := app.routines[held.method].why_parked(state):
                        raise Parked(reason)
