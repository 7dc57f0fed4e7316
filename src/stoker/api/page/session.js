// One session: why its turn took as long as it did.

import { h, tip } from "./dom.js";
import { indent, parseSparingValues } from "./json.js";
import { LiveText } from "./live.js";
import { badge, card, count, duration, facts, percent, table, tabs } from "./parts.js";
import { PARTS, Timeline } from "./timeline.js";

const LONGEST = 8;
const VALUE_CHARS_MAX = 4000;
const CARD_MARGINS_PX = 84;

/** `id` is as it stands in the address, still encoded. */
export function sessionView(id, options, redraw) {
  const timeline = new Timeline(redraw);
  const chosen = new URLSearchParams({ turn: options.get("turn") ?? 0 });
  let status, turn, more, latest, chats, questions, live;
  return {
    async load(get) {
      const shown = status?.generation;
      const path = `sessions/${id}/timeline?${chosen}`;
      ({ status, turn, ...more } = await get(path, parseSparingValues));
      if (options.has("chats")) {
        const after = new URLSearchParams({ after: options.get("chats") || 0 });
        chats ??= (await get(`sessions/${id}/chats?${after}`)).events; // Each read may be a replay.
      }
      if (status.generation !== shown) latest = undefined;
      if (options.has("live") && status.generation !== shown && !this.isClosed) {
        const from = { tokens: 1, after: status.events, generation: status.generation };
        live?.close();
        live = new LiveText(`sessions/${id}/stream?${new URLSearchParams(from)}`, redraw);
      }
      const asked = `sessions/${id}/questions?generation=${status.generation}`;
      questions = status.questions?.length ? (await get(asked, parseSparingValues)).events : [];
      timeline.show(turn);
      if (status.events > Math.max(latest?.seq ?? 0, status.events_dropped ?? 0)) {
        const path = `sessions/${id}/events?after=${status.events - 1}`;
        const page = await get(`${path}&generation=${status.generation}`, parseSparingValues);
        latest = page.events.at(-1);
      }
    },
    render: (width) => [
      title(status, more.restarts),
      status.error && failure(status),
      (status.unhandled ?? []).map(unhandled),
      card(
        `Turn ${count(turn.number)}, ${moment(turn.began_at)}`,
        turnLinks(id, turn.number, more.first_turn, status.turns, Boolean(chats), Boolean(live)),
        h("p.why", turn.why),
        turn.futures.length > 0 && breakdown(turn.critical),
      ),
      live?.render(),
      chats && chatCards(id, chats),
      turn.futures.length > 0 && [
        card("Timeline", timeline.controls(), timeline.render(width - CARD_MARGINS_PX), legend()),
        card("Longest steps on the critical path", "", longest(turn.futures)),
      ],
      more.args !== "{}" &&
        card("Arguments", more.restarts ? "of its first run" : "", h("pre.arguments", more.args)),
      (questions ?? [])
        .filter(({ seq }) => seq !== latest?.seq)
        .map(({ seq, value }) => card("Open question", `number ${count(seq)}`, excerpt(value))),
      latest && card("Latest event", `number ${count(latest.seq)}`, excerpt(latest.value)),
      status.state === "done" &&
        status.result !== "null" &&
        card("Result", "", excerpt(status.result)),
    ],
    close() {
      this.isClosed = true;
      live?.close();
    },
    on(event) {
      const future = timeline.on(event);
      tip(event, future && futureTip(future));
    },
  };
}

const moment = (at) => new Date(at * 1000).toLocaleString();

const turnLinks = (id, number, first, last, withChats, isLive) =>
  tabs(
    [
      number > first && ["earlier", `#/session/${id}?turn=${number - 1}`, false],
      number < last && ["later", `#/session/${id}?turn=${number + 1}`, false],
      ["latest", `#/session/${id}`, number === last && !withChats && !isLive],
      ["chats", `#/session/${id}?chats`, withChats],
      ["live text", `#/session/${id}?live`, isLive],
      ["files", `#/files/${id}`, false],
    ].filter(Boolean),
  );

function chatCards(id, events) {
  if (!events.length) return card("Chats", "", h("p.empty", "Its live agents hold no more."));
  const chats = Map.groupBy(events, ({ value }) => `Agent ${value.agent}, chat ${value.chat}`);
  const said = ({ role, content, tool_calls: calls }) => [
    h("span.dim", String(role)),
    [content, calls].filter(Boolean).map((part) => excerpt(JSON.stringify(part))),
  ];
  return [
    [...chats].map(([name, own]) =>
      card(name, "as when you opened this", ...own.map(({ value }) => said(value.message))),
    ),
    h("a.more", { href: `#/session/${id}?chats=${events.at(-1).seq}` }, "Any later messages"),
  ];
}

const title = (status, restarts) =>
  h(
    "div.title",
    h("h1", status.id),
    badge(status.state),
    h(
      "span.dim",
      `${status.agent} · version ${status.version} · tenant ${status.tenant} · `,
      `turns: ${count(status.turns)} · opened ${moment(status.created_at)}`,
      !["working", "waiting", "parked"].includes(status.state) &&
        ` · ended ${moment(status.updated_at)}`,
      restarts > 0 && ` · restarts: ${count(restarts)}`,
      status.unread > 0 && ` · unread messages: ${count(status.unread)}`,
    ),
  );

const failure = ({ id, state, error }) =>
  h(
    "div.warning",
    h("b", `${error.kind}: `),
    error.message,
    error.traceback && h("pre", error.traceback),
    state === "parked" && h("p", "Once its code is put right: ", h("code", `stoker resume ${id}`)),
  );

const unhandled = ({ kind, message }) => h("div.warning", h("b", `Unhandled ${kind}: `), message);

function excerpt(json) {
  const text = json.startsWith('"') ? JSON.parse(json) : indent(json, VALUE_CHARS_MAX);
  if (text.length <= VALUE_CHARS_MAX) return h("pre", text);
  const shown = text.slice(0, VALUE_CHARS_MAX).replace(/\p{Surrogate}$/u, "");
  return [h("pre", shown, "…"), h("p.dim", "Only the beginning is shown.")];
}

const ownName = ({ kind, name }) => (name === kind ? "" : name);

const present = (split) => PARTS.filter(([key]) => split[key] > 0);

const bar = (split) =>
  h(
    "div.split",
    present(split).map(([key]) => h(`i.${key}`, { style: `flex:${1e3 * split[key]}` })),
  );

function breakdown(split) {
  const total = PARTS.reduce((sum, [key]) => sum + split[key], 0);
  const parts = present(split).map(([key, name]) =>
    h(
      "span",
      h(`i.swatch.${key}`),
      `${name} `,
      h("b", duration(split[key])),
      ` ${percent(split[key] / total)}`,
    ),
  );
  return [bar(split), h("div.legend", h("span", "Critical path:"), parts)];
}

const swatch = (key, name) => h("span", h(`i.swatch.${key}`), name);

const legend = () =>
  h(
    "div.legend",
    PARTS.map(([key, name]) =>
      key === "service_s"
        ? [swatch(key, "model service"), h("span.of-tools", swatch(key, "tool service"))]
        : swatch(key, name),
    ),
    swatch("on-path", "critical path"),
    h("span", "◆ moved"),
    h("span", h("span.retry-mark", "▼"), " retried or failed"),
  );

function notes(future) {
  const { outcome, moves, attempts, gated_s, prompt_tokens, cached_tokens } = future;
  const cached = cached_tokens === null ? "" : `, ${percent(cached_tokens / prompt_tokens)} cached`;
  return [
    outcome !== "ok" && outcome,
    gated_s > 0.001 && `${duration(gated_s)} held by the concurrency limit`,
    future.interrupted_s > 0 && `interrupted for ${duration(future.interrupted_s)}`,
    future.sent_again && "sent again",
    moves > 0 && `moved ${moves}×`,
    attempts > 1 && `${attempts} attempts`,
    prompt_tokens > 0 && `${count(prompt_tokens)} tokens${cached}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

function longest(futures) {
  const length = (future) => future.end_s - future.start_s;
  const steps = futures.filter((it) => it.maybe_critical || (it.critical && it.kind !== "agent"));
  const rows = steps
    .sort((a, b) => length(b) - length(a))
    .slice(0, LONGEST)
    .map((future) => [
      h("span.id", future.id + (future.maybe_critical ? "?" : "")),
      [h("span.dim", `${future.kind} `), ownName(future)],
      future.instance,
      duration(length(future)),
      duration(future.split.waiting_s),
      bar(future.split),
      h("span.dim", notes(future)),
    ]);
  return table(["Future", "Call", "Instance", ">Time", ">Waiting", "Split", ""], rows, "None yet.");
}

const futureTip = (future) => [
  h("b", `${future.kind} ${ownName(future)}`),
  facts([
    ["future", future.id + (future.critical ? ", on the critical path" : "")],
    future.after.length > 0 && ["after", future.after.slice(0, 6).join(", ")],
    future.instance && ["instance", future.instance],
    ["time", duration(future.end_s - future.start_s)],
    ...present(future.split).map(([key, name]) => [name, duration(future.split[key])]),
  ]),
  h("span.dim", notes(future)),
];
