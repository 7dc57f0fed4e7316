"""Tests of the examples in docs/workflows.md that the page itself does not test."""

import asyncio

import page

OK = {"chat": lambda request: "ok"}
QUESTIONS = {"questions": ["a", "b"]}


def test_secretary(rehearse):
    session = rehearse(page.app, page.secretary, models={"chat": ["Noted.", "That too."]})
    session.send("one")
    session.send("two")
    assert session.events[1] == {"answer": "That too.", "notes": 2}


def test_a_slow_search(rehearse):
    async def slow(query):
        await asyncio.sleep(3600)

    session = rehearse(page.app, page.cautious, {"question": "?"}, tools={"search": slow})
    assert session.result == [] and session.elapsed_s == 2


def test_approval(rehearse):
    session = rehearse(page.app, page.refund_if_approved, {"order": "A1"})
    session.answer(1, True)
    assert session.result.startswith("refunded A1")


def test_streaming(rehearse):
    shown = rehearse(page.app, page.maintain).shown
    assert shown == {"indexer": "Reading billing\nReading wifi\n"}


def test_stopping(rehearse):
    assert rehearse(page.app, page.stoppable, QUESTIONS, models=OK).result == "finished"
    session = rehearse(page.app, page.shift, QUESTIONS, models=OK)
    session.cancel()
    assert session.events == ["ok", "ok", "The desk is closed."]


def test_fan_out(rehearse):
    assert rehearse(page.app, page.compare, QUESTIONS, models=OK).calls.count("search") == 2
    assert rehearse(page.app, page.take_notes, QUESTIONS, models=OK).result == 2
