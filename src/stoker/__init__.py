"""Stoker: a durable runtime for agent workflows that share model servers and tool sandboxes."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from stoker.client import (
        AsyncClient,
        AsyncSession,
        Client,
        Event,
        Provisional,
        Question,
        Session,
        SessionEnded,
        SessionFailed,
        Status,
    )
    from stoker.errors import (
        BadRequest,
        ConfigError,
        Conflict,
        Forbidden,
        Gone,
        NotFound,
        OverBudget,
        Refused,
        StokerError,
        TooLarge,
        Unauthorized,
        Unavailable,
    )
    from stoker.workflow.app import App
    from stoker.workflow.chats import Chat, Model
    from stoker.workflow.checkpoints import Checkpoint
    from stoker.workflow.failures import CallFailed, Fail
    from stoker.workflow.files import File
    from stoker.workflow.handles import Agent, Tool
    from stoker.workflow.keeping import Directory, directory
    from stoker.workflow.messages import Message, Reply, ToolCall
    from stoker.workflow.partial import partial_reply
    from stoker.workflow.prompts import Prompt
    from stoker.workflow.replay.futures import Future
    from stoker.workflow.showing import show
    from stoker.workflow.tooling import Step, step
    from stoker.workflow.verbs import (
        Info,
        ask_user,
        emit,
        info,
        label,
        now,
        random,
        receive,
        restart,
        uuid,
    )
    from stoker.workspace.confinement import Confinement
    from stoker.workspace.ready import Output, Workspace

__version__ = "0.6.0"

__all__ = [
    "Agent", "App", "AsyncClient", "AsyncSession", "BadRequest", "CallFailed", "Chat", "Checkpoint",
    "Client", "ConfigError", "Confinement", "Conflict", "Directory", "Event", "Fail", "File",
    "Forbidden", "Future", "Gone", "Info", "Message", "Model", "NotFound", "Output", "OverBudget",
    "Prompt", "Provisional", "Question", "Refused", "Reply", "Session", "SessionEnded",
    "SessionFailed", "Status", "Step", "StokerError", "TooLarge", "Tool", "ToolCall",
    "Unauthorized", "Unavailable", "Workspace", "ask_user", "directory", "emit", "info", "label",
    "now", "partial_reply", "random", "receive", "restart", "show", "step", "uuid",
]  # fmt: skip

# Loaded on first use, so that the command line and sandbox workers start quickly.
_HOMES = {
    "client": "AsyncClient AsyncSession Client Event Provisional Question Session Status",
    "client.errors": "SessionEnded SessionFailed",
    "errors": "BadRequest ConfigError Conflict Forbidden Gone NotFound Refused StokerError "
    "OverBudget TooLarge Unauthorized Unavailable",
    "workflow.app": "App",
    "workflow.chats": "Chat Model",
    "workflow.checkpoints": "Checkpoint",
    "workflow.failures": "CallFailed Fail",
    "workflow.files": "File",
    "workflow.replay.futures": "Future",
    "workflow.handles": "Agent Tool",
    "workflow.keeping": "Directory directory",
    "workflow.messages": "Message Reply ToolCall",
    "workflow.partial": "partial_reply",
    "workflow.prompts": "Prompt",
    "workflow.showing": "show",
    "workflow.tooling": "Step step",
    "workflow.verbs": "Info ask_user emit info label now random receive restart uuid",
    "workspace.confinement": "Confinement",
    "workspace.ready": "Output Workspace",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> Any:
        for home, names in _HOMES.items():
            if name in names.split():
                globals()[name] = getattr(import_module(f"stoker.{home}"), name)
                return globals()[name]
        raise AttributeError(f"module 'stoker' has no attribute {name!r}")

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})
