// The files that one session keeps: its names, a folder, or the start of a file.

import { h } from "./dom.js";
import { card, count, table } from "./parts.js";

const SHOWN_BYTES = 64_000;
const PART_BYTES = 8 << 20;

/** `id` is as it stands in the address, still encoded. `ask` sends a request to the API. */
export function filesView(id, options, ask, refresh) {
  const [name, path] = [options.get("name"), options.get("path") ?? ""];
  const under = (kept) => `sessions/${id}/files/${encodeURIComponent(kept)}`;
  const content = (kept, query) => `${under(kept)}/content?${new URLSearchParams(query)}`;
  const linkTo = (query, text) =>
    h("a", { href: `#/files/${id}?${new URLSearchParams(query)}` }, text);
  let names, page, text, note;

  async function download() {
    const href = URL.createObjectURL(await (await ask(content(name, { path }), {})).blob());
    h("a", { href, download: path.split("/").at(-1) }).click();
    URL.revokeObjectURL(href);
  }

  async function upload(file) {
    const kept = `upload-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
    const headers = { "Content-Type": "application/octet-stream" };
    const { generation } = await (await ask(`sessions/${id}/generation`, {})).json();
    for (let offset = 0; offset < Math.max(file.size, 1); offset += PART_BYTES) {
      const [query, body] = [{ path: file.name, offset, generation }, file.slice(offset)];
      await ask(content(kept, query), { method: "PUT", headers, body: body.slice(0, PART_BYTES) });
    }
  }

  async function drop(kept) {
    if (!confirm(`Drop ${kept}? Its files cannot be brought back.`)) return;
    const { generation } = await (await ask(`sessions/${id}/generation`, {})).json();
    await ask(`${under(kept)}?generation=${generation}`, { method: "DELETE" });
  }

  const nameRow = ({ name, updated_at }) => [
    linkTo({ name }, name),
    moment(updated_at),
    name.includes("@") ? "" : h("button", { "data-drop": name }, "Drop"),
  ];

  const pathRow = (it) => [
    it.kind === "file" || it.kind === "folder"
      ? linkTo({ name, path: it.path }, it.path.split("/").at(-1) + "/".repeat(it.kind !== "file"))
      : `${it.path.split("/").at(-1)} → ${it.target || it.kind}`,
    it.kind === "file" ? count(it.size) : "",
    moment(it.modified_at),
  ];

  const crumbs = () =>
    ["", ...path.split("/").filter(Boolean)].map((part, at, parts) => [
      at > 0 && " / ",
      linkTo({ name, path: parts.slice(1, at + 1).join("/") }, part || name),
    ]);

  const fileCard = ({ size }) =>
    card(
      crumbs(),
      [`${count(size)} bytes `, h("button", { "data-download": "" }, "Download")],
      text.includes("\0") ? h("p.empty", "It is not text.") : h("pre", text),
      size > SHOWN_BYTES && h("p.dim", "Only the beginning is shown."),
    );

  const folderCard = () =>
    card(
      crumbs(),
      "",
      table(["Name", ">Bytes", "Modified"], page.paths.map(pathRow), "The folder is empty."),
      page.next && linkTo({ name, path, after: page.next }, "More"),
    );

  return {
    async load(get) {
      ({ names } = await get(`sessions/${id}/files`));
      page = text = undefined;
      if (!names.some((it) => it.name === name)) return;
      const query = new URLSearchParams({ path, after: options.get("after") ?? "" });
      const found = await get(`${under(name)}?${query}`);
      if (found.paths[0]?.path === path && found.paths[0].kind === "file") {
        text = await get(content(name, { path, length: SHOWN_BYTES }), String);
      }
      page = found;
    },
    render: () => [
      h("div.title", h("h1", "Files of ", h("a", { href: `#/session/${id}` }, decodeURIComponent(id)))),
      note && h("div.warning", note),
      page && (text === undefined ? folderCard() : fileCard(page.paths[0])),
      card(
        "Checkpoints, uploads and workspaces",
        h("label", "Upload ", h("input", { type: "file" })),
        table(["Name", "Updated", ""], names.map(nameRow), "It keeps no files."),
      ),
    ],
    async on({ type, target }) {
      let work;
      if (type === "change" && target.files?.length) work = upload(target.files[0]);
      else if (type === "click" && "drop" in target.dataset) work = drop(target.dataset.drop);
      else if (type === "click" && "download" in target.dataset) work = download();
      else return;
      note = await work.catch((error) => error.message);
      refresh();
    },
  };
}

const moment = (at) => new Date(at * 1000).toLocaleString();
