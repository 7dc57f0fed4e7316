import asyncio

from stoker import sim
from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.kit import Kit
from stoker.bench.planning.layout import setup_for
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import Seen
from stoker.bench.runs import Course, make_job
from stoker.bench.users.load import Crowd, Users
from stoker.errors import NotFound, Refused
from tests.bench.tiny import EPOCH, write_tiny


def now():
    return round(asyncio.get_running_loop().time(), 3)


class Door:
    """Refuses the first `refusals` openings, and answers each turn in 5 s."""

    own_refusals = 0

    def __init__(self, refusals=0, fails=False):
        self.refusals, self.fails, self.log = refusals, fails, []

    async def open(self, session, first, ticket):
        self.log.append((now(), "open", session.number, first is not None, ticket))
        if self.refusals:
            self.refusals -= 1
            raise Refused("full", 500, f"ticket {self.refusals}")
        return self

    async def send(self, turn):
        self.log.append((now(), "send", turn.session))

    async def answer(self, turn):
        await asyncio.sleep(5)
        if self.fails:
            raise NotFound("gone")
        return "answer"

    async def close(self):
        self.log.append((now(), "close"))


def play(folder, door, crowd, for_s, *sets):
    job = make_job(write_tiny(folder), sets)

    async def main():
        plan = WorkPlan(job.scenario)
        kit = Kit(setup_for(plan, 1, str(folder)), lambda: EPOCH + now())
        users = Users(plan, kit, door, crowd)
        await users.prepare()
        playing = asyncio.create_task(users.play(EPOCH))
        await asyncio.sleep(for_s)
        playing.cancel()
        return users.progress()

    return sim.run(main()), read_evidence(Course(job=job), folder)


def test_a_seats_life(tmp_path):
    play(tmp_path, door := Door(), Crowd([1]), 41)
    assert door.log == [
        (0, "open", 1, False, ""),
        (10, "send", 1),
        (25, "send", 1),
        (40, "close"),
        (40, "open", 5, True, ""),
    ]


def test_a_refused_session_comes_back_with_its_ticket_within_a_minute(tmp_path):
    _, evidence = play(tmp_path, door := Door(refusals=3), Crowd([0]), 136)
    assert door.log == [
        (0, "open", 0, False, ""),
        (10, "open", 0, True, ""),
        (70, "open", 0, True, "ticket 1"),
        (130, "open", 0, True, "ticket 0"),
    ]
    events = [Seen.ASKED, Seen.REFUSED, Seen.REFUSED, Seen.ADMITTED, Seen.ANSWERED]
    assert evidence.visits["event"].tolist() == events


def test_the_cap_serves_in_order_and_its_wait_counts(tmp_path):
    _, evidence = play(tmp_path, door := Door(), Crowd([0, 1, 2], cap=1), 20, "load.ramp_s=4")
    assert [entry[:3] for entry in door.log[:3]] == [
        (0, "open", 0),
        (5, "open", 1),
        (10, "open", 2),
    ]
    assert set((evidence.seen(Seen.ASKED)["at"] - EPOCH).tolist()) >= {0, 1, 2}


def test_a_failed_session_is_a_wrong_answer_and_its_seat_is_refilled(tmp_path):
    progress, evidence = play(tmp_path, door := Door(fails=True), Crowd([0]), 17)
    assert progress.errors == ["session 0: gone"]
    assert evidence.seen(Seen.ANSWERED)["value"].tolist() == [0]
    assert door.log[-1][1:3] == ("open", 4)
