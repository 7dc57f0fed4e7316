"""A session's files over HTTP, from the command line and on the page."""

import asyncio
import json
import os
from random import Random

import aiohttp
import pytest
from click.testing import CliRunner
from playwright.async_api import expect

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix, name_blob
from stoker.cli.main import main
from stoker.protocol.files import READ_PART_BYTES, UPLOAD_PART_BYTES
from stoker.protocol.outcomes import OK, Result, Timing, manifest_in
from stoker.protocol.stored import encode
from stoker.workspace import reading
from stoker.workspace.directory import DurableDirectory
from stoker.workspace.folders import path_for
from stoker.workspace.layers import DIGEST_BYTES, Extent, Item, Manifest, compress
from stoker.workspace.packs import compress_pack
from stoker.workspace.threads import on_the_spot
from tests.api.test_page import MARKUP, page  # noqa: F401
from tests.workspace.trees import describe, edit

LARGE = Random(0).randbytes(UPLOAD_PART_BYTES + READ_PART_BYTES + 7)
CONTENT = "/v1/sessions/s/files/large/content"


@pytest.fixture
async def session(rig):
    async with stoker.AsyncClient(rig.url) as client:
        yield await client.open("echo", id="s")


async def test_a_large_file_goes_up_in_parts_and_comes_down_whole_or_in_spans(session, http):
    await session.upload(LARGE, path="a/é b.html", name="large")
    assert [each.name for each in await session.checkpoints()] == ["large"]
    assert await session.files("large").read("./a//é b.html") == LARGE
    spans = {(0, 2**40), (UPLOAD_PART_BYTES - 3, 6), (len(LARGE), 5), (len(LARGE) + 9, 5), (1, 0)}
    for offset, length in sorted(spans):
        query = {"path": "a/é b.html", "offset": offset, "length": length}
        async with http.get(CONTENT, params=query) as response:
            assert await response.read() == LARGE[offset : offset + length]
            assert response.content_type == "application/octet-stream"
            assert response.headers["Content-Disposition"].startswith("attachment")


async def test_a_download_goes_through_a_link_and_into_a_pipe(session, tmp_path):
    await session.upload(b"hi", path="a", name="n")
    os.mkfifo(pipe := tmp_path / "pipe")
    (link := tmp_path / "link").symlink_to("real")
    (neighbour := tmp_path / "real.partial").write_text("mine")
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "rb", 0) as reader:  # noqa: ASYNC230
        for to in pipe, link:
            await session.files("n").download("a", to)
        assert reader.read(9) == link.read_bytes() == b"hi"
    assert pipe.is_fifo() and link.is_symlink() and neighbour.read_text() == "mine"


async def test_a_file_that_changes_under_a_download_ends_it_short(session, http):
    await session.upload(LARGE * 2, path="a", name="large")
    async with http.get(CONTENT, params={"path": "a"}) as response:
        await session.upload(bytes(len(LARGE)), path="a", name="large")
        with pytest.raises(aiohttp.ClientError):
            await response.read()


@pytest.mark.parametrize(
    ("method", "rest", "status"),
    [
        ("GET", "large/content?path=../a", 400),
        ("GET", "large/content?path=d", 400),
        ("GET", "large/content?path=d/b", 404),
        ("GET", "large/content?path=d/a&version=0", 409),
        ("GET", "large?after=zz", 400),
        ("GET", "absent", 404),
        ("PUT", "a@b/content?path=a", 400),
        ("PUT", "large/content?path=", 400),
        ("PUT", f"large/content?path={'x' * 256}", 400),
        ("PUT", "large/content?path=d/a&offset=1", 400),
        ("PUT", f"large/content?path=d/a&offset={UPLOAD_PART_BYTES}", 409),
        ("PUT", f"large/content?path=d/a&offset={2**31}", 413),
    ],
)
async def test_bad_requests_are_refused_and_change_nothing(session, http, method, rest, status):
    await session.upload(b"kept", path="d/a", name="large")
    data = b"new" if method == "PUT" else None
    assert (await http.request(method, f"/v1/sessions/s/files/{rest}", data=data)).status == status
    assert await session.files("large").read("d/a") == b"kept"


@pytest.mark.parametrize("seed", range(3))
async def test_listings_and_reads_agree_with_the_disk(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(reading, "LISTED_PATHS_MAX", 3)
    blobs, rng = MemoryBlobs(), Random(seed)
    files = DurableDirectory(path_for(str(tmp_path)), stoker.Directory(), blobs, 0, on_the_spot)
    await files.prepare("")
    for number in range(5):
        for _ in range(40):
            edit(files.path, rng)
        await files.save(result := Result(OK, b"", Timing()), layer_prefix("", 0, number))
        files.resume(root := manifest_in(result.state_version))
    stored, on_disk = reading.StoredFiles(blobs), describe(files.path, sockets=False)

    async def listed(path, deep, after=""):
        part = await stored.page(0, root, path, deep, after)
        return part.paths + (await listed(path, deep, part.next) if part.next else [])

    everything = await listed("", deep=True)
    shown = {path[1:].decode(errors="backslashreplace"): it for path, it in on_disk.items() if path}
    assert sorted(each.path for each in everything) == sorted(shown)
    for each in everything:
        if each.kind == "file":
            assert (await stored.read(0, root, each.path, 0, 1 << 20)).data == shown[each.path][2]
        elif each.kind == "folder":
            held = [it for it in everything if os.path.dirname(it.path) == each.path]
            assert await listed(each.path, deep=False) == held
    await files.remove()


async def test_a_manifest_larger_than_the_cache_is_decoded_once(monkeypatch):
    blobs, item = MemoryBlobs(), Item(0o100644, 0, 2, digest := bytes(DIGEST_BYTES))
    name = name_blob(0, "pack", pack := compress_pack(b"hi"))
    manifest = Manifest([], {b"files/a": item}, {digest: Extent(0, 0, 2)}, [name[2:]])
    blobs.items |= {"0/root": compress(encode(manifest)), name: pack}
    monkeypatch.setattr(reading, "_PATH_BYTES", 2 * reading.CACHE_BYTES)
    stored = reading.StoredFiles(blobs)
    for _ in range(2):
        assert (await stored.read(0, "root", "a", 0, 9)).data == b"hi"
        blobs.items.pop("0/root", None)


async def test_the_commands(rig, session, tmp_path):
    async def run(*words):
        words = ["files", *map(str, words), "--url", rig.url]
        done = await asyncio.to_thread(CliRunner().invoke, main, words)
        assert done.exit_code == 0, done.output
        return done.stdout_bytes

    (source := tmp_path / "odd.bin").write_bytes(data := b"\xff\0\x1b[2J")
    assert await run("put", "s", source, "--name", "up", "--path", "in/odd.bin") == b"up\n"
    assert await run("keep", "s", "copy", "s", "up") == b"copy\n"
    await run("drop", "s", "up")
    assert json.loads(await run("list", "s", "--json"))["name"] == "copy"
    assert (await run("list", "s", "copy", "--deep")).endswith(b"in/odd.bin\n")
    await run("get", "s", "copy", "in/odd.bin", "-o", tmp_path / "got")
    assert await run("get", "s", "copy", "in/odd.bin") == (tmp_path / "got").read_bytes() == data


async def test_the_page(rig, session, page, tmp_path):  # noqa: F811
    (source := tmp_path / "<b>.html").write_text(MARKUP)
    await page.goto(f"{rig.url}/#/session/s")
    await page.get_by_role("link", name="files").click()
    await page.get_by_label("Upload").set_input_files(source)
    await page.get_by_role("link", name="upload-").click()
    await page.get_by_role("link", name="<b>.html").click()
    await expect(page.locator("pre")).to_have_text(MARKUP)
    async with page.expect_download() as download:
        await page.get_by_role("button", name="Download").click()
    assert (await (await download.value).path()).read_text() == MARKUP
    page.on("dialog", lambda dialog: dialog.accept())
    await page.get_by_role("button", name="Drop").click()
    await expect(page.locator("main")).to_contain_text("It keeps no files.")
    assert not await session.checkpoints()
