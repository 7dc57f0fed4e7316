"""The manual's links lead somewhere, and the journal's index is whole."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
INDEX = ROOT / "journal/README.md"
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("examples/*/*.md"), INDEX])


def prose(page):
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def links(page):
    return re.findall(r"\]\((?!https?:)([^)#\s]*)(?:#([^)\s]+))?\)", prose(page))


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", each.lower()).replace(" ", "-") for each in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_has_its_target(page):
    for path, anchor in links(page):
        target = page.parent / path if path else page
        assert target.exists()
        assert not anchor or anchor in anchors(target), path


def test_the_index_names_every_entry_of_the_journal():
    entries = {each.name for each in INDEX.parent.glob("*.md")} - {INDEX.name}
    assert entries - {path for path, _ in links(INDEX)} == set()


def test_the_manual_s_index_names_every_page():
    index = ROOT / "docs/README.md"
    pages = {each.name for each in index.parent.glob("*.md")} - {index.name}
    assert pages - {path for path, _ in links(index)} == set()
