// The list of sessions, a page at a time.

import { h } from "./dom.js";
import { badge, card, count, duration, sessionLink, table, tabs } from "./parts.js";

const PAGE = 100;
const STATES = ["", "working", "waiting", "parked", "done", "failed", "cancelled", "closed"];
const HEADINGS = ["Session", "State", "Tenant", "Agent", ">Turns", ">Pending", ">Turn", ">Opened"];

const whyMissing = ({ unreadable_shards: shards = [] }) =>
  shards.length ? `Shard ${shards.join(" and ")} cannot be read` : "Some hosts did not answer";

export function sessionsView(options) {
  const chosen = { state: "", order: "slowest", after: "" };
  for (const name in chosen) chosen[name] = options.get(name) ?? chosen[name];
  const query = (changes) =>
    new URLSearchParams(Object.entries({ ...chosen, ...changes }).filter(([, value]) => value));
  const choice = (label, name, value) => [
    label,
    `#/sessions?${query({ [name]: value, after: "" })}`,
    chosen[name] === value,
  ];
  let page;
  return {
    async load(get) {
      page = await get(`sessions?${query({ limit: PAGE })}`);
    },
    render: () => [
      h("div.title", h("h1", "Sessions")),
      !page.complete && h("p.warning", `${whyMissing(page)}, so sessions are missing here.`),
      card(
        tabs(STATES.map((state) => choice(state || "all", "state", state))),
        tabs([choice("slowest first", "order", "slowest"), choice("by id", "order", "id")]),
        table(HEADINGS, page.sessions.map(row), "No session matches."),
        chosen.order === "id" &&
          page.sessions.length === PAGE &&
          h(
            "a.more",
            { href: `#/sessions?${query({ after: page.sessions.at(-1).id })}` },
            "Next page",
          ),
        chosen.order !== "id" &&
          page.sessions.length === PAGE &&
          h(
            "a.more",
            { href: `#/sessions?${query({ order: "id" })}` },
            `These are the slowest ${PAGE}. List them all by id`,
          ),
      ),
    ],
  };
}

const row = (status) => [
  sessionLink(status.id),
  [badge(status.state), status.questions?.length > 0 && h("span.dim", " asks the user")],
  status.tenant,
  status.agent,
  count(status.turns),
  count(status.pending),
  duration(status.turn_s),
  `${duration(Math.max(Date.now() / 1000 - status.created_at, 0))} ago`,
];
