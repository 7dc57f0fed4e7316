"""Bugs of tokens, repeats and timelines that are still open."""

from contextlib import suppress

from stoker.errors import StokerError, Unavailable
from stoker.host.storage import history
from stoker.protocol import operations as op
from tests.cells import test_tokens as tokens
from tests.cells.test_one_cluster import chat
from tests.host import test_closing
from tests.host.rig import crash_hosts, simulated, turn
from tests.known.test_sessions import known

endless_replays = test_closing.endless_replays


@known("a cell cannot tell a cut from the loss of the others, which it must outlive")
@tokens.two_cells
async def test_a_cut_off_cell_refuses_a_revoked_token(c):
    served = False
    with c.network.cut(*([it.name for it in c.config.of_cell(n).nodes] for n in (0, 1))):
        with suppress(Unavailable):
            await c.hosts["host-0"].ask(op.SetTenant("ended", op.TenantChange(token_sha256="")))
        with suppress(StokerError):
            await tokens.send(c.hosts["host-0.1"], "ended", chat("s", "hello", 0))
            served = True
    assert not served


@known("a session that drops events keeps a bounded number of message ids")
@simulated(hosts=1)
async def test_a_very_late_repeat_is_not_delivered_again(c, monkeypatch):
    monkeypatch.setattr(history, "MESSAGE_IDS_KEPT", 1)
    session = await c.user.open("mirror")
    for id in "ab":
        await session.send(1, id=id)
        await session.next_event()
    turns = (await session.drop_events()).turns
    assert (await session.send(1, id="a")).turns == turns


@known("a close does not wait for a replay that seems stuck, and then estimates the counts")
@simulated(shards=1)
async def test_a_close_during_a_stalled_replay_keeps_the_true_count(c, endless_replays):
    session = await c.user.open("mirror")
    await turn(session, 1)
    endless_replays.append(True)
    await crash_hosts(c)
    assert (await session.close()).unread == 0
