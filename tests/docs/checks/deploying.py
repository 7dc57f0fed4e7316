"""Tests of the examples in docs/deploying.md."""

import page


def test_named_prompts_outlast_a_restart(rehearse):
    session = rehearse(page.app, page.support, {"plan": "gold"}, models={"chat": ["One.", "Two."]})
    session.send("No wifi")
    session.send("Still none")
    assert session.events == ["One.", "Two."]
    assert session.requests[1].messages[1]["content"].endswith("gold plan writes: No wifi")
