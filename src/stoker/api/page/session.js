// One session: why its turn took as long as it did.

import { h, tip } from "./dom.js";
import { indent, parseSparingValues } from "./json.js";
import { badge, card, count, duration, facts, percent, table } from "./parts.js";
import { PARTS, Timeline } from "./timeline.js";

const LONGEST = 8;
const VALUE_CHARS_MAX = 4000;
const CARD_MARGINS_PX = 84;

/** `id` is as it stands in the address, still encoded. */
export function sessionView(id, redraw) {
  const timeline = new Timeline(redraw);
  let status, turn, latest;
  return {
    async load(get) {
      const shown = status?.generation;
      ({ status, turn } = await get(`sessions/${id}/timeline`, parseSparingValues));
      if (status.generation !== shown) latest = undefined;
      timeline.show(turn);
      if (status.events > Math.max(latest?.seq ?? 0, status.events_dropped ?? 0)) {
        const path = `sessions/${id}/events?after=${status.events - 1}`;
        const page = await get(`${path}&generation=${status.generation}`, parseSparingValues);
        latest = page.events.at(-1);
      }
    },
    render: (width) => [
      title(status),
      status.error && failure(status),
      (status.unhandled ?? []).map(unhandled),
      h("section.card", h("p.why", turn.why), turn.futures.length > 0 && breakdown(turn.critical)),
      turn.futures.length > 0 && [
        card("Timeline", timeline.controls(), timeline.render(width - CARD_MARGINS_PX), legend()),
        card("Longest steps on the critical path", "", longest(turn.futures)),
      ],
      latest && card("Latest event", `number ${count(latest.seq)}`, excerpt(latest.value)),
      status.state === "done" &&
        status.result !== "null" &&
        card("Result", "", excerpt(status.result)),
    ],
    on(event) {
      const future = timeline.on(event);
      tip(event, future && futureTip(future));
    },
  };
}

const title = (status) =>
  h(
    "div.title",
    h("h1", status.id),
    badge(status.state),
    h(
      "span.dim",
      `${status.agent} · version ${status.version} · tenant ${status.tenant} · `,
      `turn ${count(status.turns)} · opened ${new Date(status.created_at * 1000).toLocaleString()}`,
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

function notes({ outcome, moves, attempts, gated_s, prompt_tokens, cached_tokens }) {
  const cached = cached_tokens === null ? "" : `, ${percent(cached_tokens / prompt_tokens)} cached`;
  return [
    outcome !== "ok" && outcome,
    gated_s > 0.001 && `${duration(gated_s)} at the gate`,
    moves > 0 && `moved ${moves}×`,
    attempts > 1 && `${attempts} attempts`,
    prompt_tokens > 0 && `${count(prompt_tokens)} tokens${cached}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

function longest(futures) {
  const length = (future) => future.end_s - future.start_s;
  const steps = futures.filter((future) => future.critical && future.kind !== "agent");
  const rows = steps
    .sort((a, b) => length(b) - length(a))
    .slice(0, LONGEST)
    .map((future) => [
      h("span.id", future.id),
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
