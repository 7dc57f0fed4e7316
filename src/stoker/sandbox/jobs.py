"""What the sandbox state, which decides, and a runner, which executes, say to each other."""

from collections.abc import Callable
from enum import Enum, IntEnum
from typing import NamedTuple, Protocol

from msgspec import Struct
from msgspec.structs import replace

from stoker.protocol.outcomes import OK, Result, Retry
from stoker.protocol.steps import Invoke, Run
from stoker.workflow.keeping import LAST_SAVE, SAVE, Keeping
from stoker.workflow.objects.leftovers import Programs


class Refusal(Enum):
    NEEDS_STATE = 1
    UNBOUND = 2


class Prepare(IntEnum):
    """How a stateful object is made ready for a call."""

    REUSE = 0
    CONSTRUCT = 1
    RESTORE = 2


class FailedCall(NamedTuple):
    run: Run
    invoke: Invoke
    failure: Result


class SandboxJob(Struct, eq=False, gc=False):
    """One start of a step."""

    number: int
    run: Run
    invoke: Invoke
    prepare: Prepare = Prepare.REUSE
    saved: bytes | None = None
    """The snapshot that the runner has kept of its object, in place of a process."""
    running: bool = False
    due: int = 0
    """The tick at which it times out, if it can."""
    stalled_s: float = 0.0
    """For how long the node had stood still, in all, when that tick was set."""
    restore_limit_s: float | None = None
    """Set while its object is being constructed or restored."""
    saving: bool = False
    """Its body has returned, and `restore_limit_s` now bounds saving its result and its object."""
    directory: str = ""
    """The path of its object's durable directory."""
    newer_files: str = ""
    """The manifest to restore in place of its target's, if an eviction has saved one since."""
    copied_s: float = 0.0
    """How long it took to put those files back."""
    keeps: bool = False
    """If it fails or is stopped, only the programs that it has started should end."""
    intact: bool = False
    """It has ended, and its object lives on."""
    verdict: Result | Refusal | None = None
    """What the controller will hear. Once set, it stands, whatever the tool goes on to return."""
    failed: "FailedCall | None" = None
    """Set while it goes on as the save of its own failure."""

    def become_its_save(self, failure: Result) -> None:
        self.failed = FailedCall(self.run, self.invoke, failure)
        name = f"{self.invoke.name.rpartition('.')[0]}.{SAVE}"
        self.invoke = replace(self.invoke, name=name, args=b"{}")
        self.run = replace(self.run, work=self.invoke, timeout_s=None)
        self.prepare, self.verdict, self.intact, self.saving = Prepare.REUSE, None, False, False

    def become_its_call(self, saved: Result, is_wanted: bool) -> None:
        """Give its verdict, after that save. If the work cannot be saved, the failure stands
        alone. If the sandbox is at fault, the call runs again."""
        assert self.failed is not None and self.verdict is not None
        (self.run, self.invoke, failure), self.failed = self.failed, None
        if self.verdict is saved and saved.status is OK:
            saved.value, saved.raised = failure.value, True
            saved.timing.recompute_s = failure.timing.recompute_s
        elif is_wanted and type(self.verdict) is Result and self.verdict.retry is not Retry.FREE:
            self.verdict = failure

    @property
    def only_saves(self) -> bool:
        return self.invoke.name.endswith((f".{SAVE}", f".{LAST_SAVE}"))

    @property
    def may_be_early(self) -> bool:
        """The save of a failed call goes before calls that were made earlier."""
        return self.invoke.name.endswith(f".{SAVE}")

    def leaves_unsaved(self, result: Result) -> bool:
        """Whether, having ended with `result`, it leaves changes that a later call must save."""
        if self.verdict is None and (result.status is OK or self.only_saves):
            return False
        return self.keeps and self.intact


class JobRunner(Protocol):
    """Executes jobs. It answers later, never from inside these methods."""

    def begin(self, job: SandboxJob) -> None:
        """Answered by one `SandboxState.ended`, once nothing of the job runs."""

    def stop(self, job: SandboxJob) -> None:
        """Make a job that has begun end soon, by force if need be."""

    def forget(self, object_id: str) -> None:
        """Drop an idle object and end all that it has started. Answered by `SandboxState.gone`."""

    def lapse(self) -> None:
        """The lease is over. Every stateful job has been told to stop."""


class ObjectRunner(JobRunner, Protocol):
    def remove(self, object_id: str, may_be_spare: bool = False) -> None:
        """Delete the files of an object that is gone, and is not expected back. If they
        `may_be_spare`, they may stay for a fork of the same session."""

    def drop_spares(self, session: str) -> None:
        """Its binding is over."""

    def save(self, object_id: str, version: str) -> bool:
        """Save how an idle object's files differ from this version. Answered by
        `SandboxState.saved`, unless it returns False because the object has no files."""

    def stop_saving(self, object_id: str) -> None:
        """Make that answer come soon."""


class RunnerEvents(Protocol):
    def preparing(self, job: SandboxJob, restore_timeout_s: float | None) -> None:
        """Its object is about to be constructed or restored, which has a limit of its own."""

    def started(self, job: SandboxJob) -> None:
        """The tool's code is about to run, or to run again, so its timeout starts."""

    def saving(self, job: SandboxJob, restore_timeout_s: float | None) -> None:
        """Its body has returned, so its timeout ends."""

    def shown(self, job: SandboxJob, text: str) -> None: ...
    def ended(self, job: SandboxJob, result: Result) -> None: ...
    def gone(self, object_id: str) -> None: ...
    def evict(self, object_id: str) -> bool:
        """The runner wants an idle object's room. If True, a `forget` will follow."""

    def watchdog_fired(self) -> None:
        """All stateful work has been killed from outside."""


class LeasedRunner(JobRunner, Protocol):
    """A runner that can hold its stateful work to a deadline while the node itself is paused."""

    @property
    def versions(self) -> tuple[str, ...]: ...
    @property
    def code(self) -> str: ...
    @property
    def ready(self) -> bool: ...

    async def run(self, events: RunnerEvents) -> None: ...

    def keeping(self, job: SandboxJob) -> Keeping | None:
        """Return what the job's class keeps. None if the app has no such method."""

    def programs(self, object_id: str) -> Programs:
        """What it returns may be called from any thread."""

    def pause(self, object_id: str) -> Callable[[], None]:
        """Stop an idle object's process and programs. What it returns lets them go on."""

    def clock(self) -> float:
        """The lease watchdog's own clock. A loop's may be cached, and stops while the machine
        sleeps."""

    def allow(self, until: float) -> None:
        """Stateful work may live until then, on `clock`."""
