"""Finds the files that a step names, among those that its own session keeps."""

from stoker.host.core.state import SessionState
from stoker.protocol import attachments
from stoker.protocol.attachments import Manifests
from stoker.protocol.steps import Target
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import ChatState


def for_a_chat(session: SessionState, chat: ChatState, transcript: Transcript) -> Manifests | None:
    """It looks only at the messages that the chat has gained since its last call."""
    count, digest, found = chat.attachments
    if not transcript.starts_with(count, digest):
        count, found = 0, ()
    for message in transcript.messages[count:]:
        if attachments.may_have_any(message):
            found += (*attachments.attachments_in(message),)
    chat.attachments = len(transcript.messages), transcript.digests[-1], found
    if not found:
        return None
    kept, name = session.history.kept, session.name
    manifests = {it.name: kept[it.name].manifest if it.name in kept else "" for it in found}
    return manifests | {it.name: "" for it in found if it.session != name}


def for_a_tool(session: SessionState, args: bytes, target: Target | None) -> Manifests | None:
    """A sandbox runs `__init__` only for a new object, or for one whose state it is sent."""
    if target and (target.state is not None or not target.state_version):
        args = b"%b%b" % (args, target.init_args) if target.init_args != b"{}" else args
    if attachments.OF_A_FILE not in args:
        return None
    kept = session.history.kept
    return {name: kept[name].manifest for name in attachments.names_in(args) if name in kept}
