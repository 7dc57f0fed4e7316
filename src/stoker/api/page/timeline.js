// A turn's futures against time, a lane for each agent.
// All bars of one colour are one path, so 10,000 futures make a few dozen elements.

import { h } from "./dom.js";
import { count, duration } from "./parts.js";

export const PARTS = [
  ["waiting_s", "waiting"],
  ["recomputing_s", "recomputing"],
  ["service_s", "service"],
  ["under_way_s", "under way"],
  ["commit_s", "commit"],
];

const ROOT = "0";
const LABELS_PX = 170;
const RULER_PX = 24;
const DRAG_PX = 6;
const LANES_MAX = 200;

/** Give each call the first track of its lane that is free when it starts. Returns the count. */
function pack(calls) {
  const freeAt = [];
  for (const call of calls) {
    const track = freeAt.findIndex((at) => at <= call.start_s + 1e-6);
    call.track = track < 0 ? freeAt.length : track;
    freeAt[call.track] = call.end_s;
  }
  return Math.max(freeAt.length, 1);
}

/** The agents as a tree, depth first. Past `LANES_MAX`, only the critical path is kept. */
function layOut(futures) {
  const callsOf = Map.groupBy(
    futures.toSorted((a, b) => a.start_s - b.start_s),
    (f) => f.agent,
  );
  const lanes = [];
  let top = RULER_PX;
  const visit = (id, agent, depth) => {
    const calls = callsOf.get(id) ?? [];
    const steps = calls.filter((call) => call.kind !== "agent");
    const tracks = pack(steps);
    const pitch = tracks > 40 ? 2 : tracks > 8 ? 6 : 16;
    const height = tracks * pitch + 10;
    for (const step of steps) {
      Object.assign(step, { y: top + 6 + step.track * pitch, height: Math.ceil(pitch * 0.85) });
    }
    if (agent) Object.assign(agent, { y: top + 2, height: height - 4 });
    lanes.push({ id, agent, depth, steps, top, height });
    top += height;
    for (const call of calls) {
      const shown = call.kind === "agent" && (lanes.length < LANES_MAX || call.critical);
      if (shown) visit(call.id, call, depth + 1);
    }
  };
  visit(ROOT, null, 0);
  return lanes;
}

function tickStep(span) {
  const power = 10 ** Math.floor(Math.log10(span / 6));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => span / step <= 10);
}

export class Timeline {
  constructor(redraw) {
    this.redraw = redraw;
    this.zoom = this.drag = null;
  }

  show(turn) {
    if (turn.began_at !== this.turn?.began_at) this.zoom = null;
    this.turn = turn;
    this.lanes = layOut(turn.futures);
    this.placed = new Map(turn.futures.filter((f) => f.y !== undefined).map((f) => [f.id, f]));
    this.height = this.lanes.at(-1).top + this.lanes.at(-1).height;
  }

  controls() {
    const all = this.turn.futures.length;
    const some = this.placed.size < all ? `${count(this.placed.size)} of ` : "";
    const hint = this.zoom ? h("button.reset", "Show the whole turn") : "drag to zoom";
    return [`${some}${count(all)} future${all === 1 ? "" : "s"} · `, hint];
  }

  x(seconds) {
    const share = (seconds - this.from) / (this.to - this.from);
    return +(LABELS_PX + Math.min(Math.max(share, 0), 1) * this.plotWidth).toFixed(1);
  }

  visible = (future) => future.end_s >= this.from && future.start_s <= this.to;

  box(future, start = future.start_s, end = future.end_s, least = 1.5) {
    const width = Math.max(this.x(end) - this.x(start), least).toFixed(1);
    return `M${this.x(start)},${future.y}h${width}v${future.height}h-${width}z`;
  }

  render(width) {
    [this.from, this.to] = this.zoom ?? [0, Math.max(this.turn.length_s, 1e-3)];
    this.plotWidth = Math.max(width, 600) - LABELS_PX - 4;
    const futures = [...this.placed.values()].filter(this.visible);
    const agents = futures.filter((future) => future.kind === "agent");
    const steps = futures.filter((future) => future.kind !== "agent");
    const critical = steps.filter((step) => step.critical);
    const path = (kind, some, shape) => h(`path.${kind}`, { d: some.map(shape).join("") });
    const mark = (shape) => (step) => `M${this.x(step.start_s)},${step.y}${shape}`;
    const size = { width: Math.max(width, 600), height: this.height };
    const chart = h(
      "svg.timeline",
      { ...size, role: "img", "aria-label": this.turn.why },
      this.ruler(),
      h(
        "g",
        this.lanes.map((lane) => this.label(lane)),
      ),
      path("agent", agents, (agent) => this.box(agent)),
      path(
        "link",
        futures.filter((future) => !future.critical),
        (future) => this.links(future),
      ),
      h("g.off-path", this.byKind(steps.filter((step) => !step.critical))),
      path(
        "link.on-path",
        futures.filter((future) => future.critical),
        (f) => this.links(f, true),
      ),
      h("g", this.byKind(critical)),
      path(
        "on-path",
        critical,
        (s) => `M${this.x(s.start_s)},${s.y + s.height + 1}H${this.x(s.end_s)}`,
      ),
      path(
        "move",
        steps.filter((step) => step.moves),
        mark("m0,-4l4,4l-4,4l-4,-4z"),
      ),
      path(
        "retry",
        steps.filter((s) => s.attempts > 1 || s.outcome === "failed"),
        mark("m0,-5h9l-4.5,8z"),
      ),
      h("path.focus"),
    );
    return h("div.scroll.tall", chart);
  }

  ruler() {
    const step = tickStep(this.to - this.from);
    const ticks = [];
    for (let at = Math.ceil(this.from / step); at * step <= this.to; at++) ticks.push(at * step);
    const name = (at) => (this.to < 1 && step >= 1e-3 ? duration(at) : `${+at.toPrecision(8)} s`);
    const named = ticks.filter((at) => this.x(at) < LABELS_PX + this.plotWidth - 40);
    return h(
      "g",
      h("path.grid", { d: ticks.map((at) => `M${this.x(at)},4V${this.height}`).join("") }),
      named.map((at) => h("text", { x: this.x(at) + 4, y: 14 }, name(at))),
    );
  }

  label({ id, agent, depth, top }) {
    const name = agent ? `${agent.name} ${id}` : "root agent";
    const room = 24 - 2 * Math.min(depth, 6);
    const letters = [...name];
    const shown = letters.length > room ? `${letters.slice(0, room - 1).join("")}…` : name;
    const tone = !agent || agent.critical ? "strong" : "";
    return h(`text.${tone}`, { x: 12 * Math.min(depth, 6), y: top + 17 }, shown);
  }

  byKind = (steps) => [
    h("g", this.bars(steps.filter((step) => step.kind === "model"))),
    h("g.of-tools", this.bars(steps.filter((step) => step.kind !== "model"))),
  ];

  bars(steps) {
    const shapes = new Map(PARTS.map(([key]) => [key, []]));
    const edges = [];
    for (const step of steps) {
      const largest = Math.max(...Object.values(step.split));
      let at = step.start_s;
      for (const [key, shape] of shapes) {
        const length = step.split[key];
        if (length) shape.push(this.box(step, at, (at += length), length === largest ? 1.5 : 0));
      }
      const wide = this.x(step.end_s) - this.x(step.start_s) > 3;
      if (wide) edges.push(`M${this.x(step.start_s)},${step.y}v${step.height}`);
    }
    const paths = [...shapes].map(([key, shape]) => h(`path.${key}`, { d: shape.join("") }));
    return [paths, h("path.edge", { d: edges.join("") })];
  }

  /** Lines from the future's dependencies, but for the step just before it on its own track. */
  links(future, onPath = false) {
    const middle = (each) => each.y + Math.min(each.height / 2, 11);
    return this.before(future)
      .filter((each) => each.y !== future.y && this.visible(each) && (!onPath || each.critical))
      .map(
        (each) =>
          `M${this.x(each.end_s)},${middle(each)}V${middle(future)}H${this.x(future.start_s)}`,
      )
      .join("");
  }

  before = (future) => future.after.map((id) => this.placed.get(id)).filter(Boolean);

  at(x, y) {
    const lane = this.lanes.find(({ top, height }) => y >= top && y < top + height);
    const under = (future) =>
      future &&
      this.visible(future) &&
      y >= future.y &&
      y <= future.y + future.height &&
      x >= this.x(future.start_s) - 1 &&
      x <= this.x(future.end_s) + 2;
    return lane && [...lane.steps, lane.agent].find(under);
  }

  /** Handle a pointer event, and return the future under the pointer. */
  on(event) {
    if (event.type === "click" && event.target.closest("button.reset")) this.setZoom(null);
    const chart = event.target.closest("svg.timeline");
    if (!event.buttons && event.type !== "pointerup") this.drag = null;
    if (!chart) return null;
    const { left, top } = chart.getBoundingClientRect();
    const x = Math.max(event.clientX - left, LABELS_PX);
    const focus = chart.querySelector(".focus");
    if (event.type === "pointerdown") this.drag = x;
    if (this.drag !== null && Math.abs(x - this.drag) > DRAG_PX) {
      focus.setAttribute("d", `M${this.drag},0H${x}V${this.height}H${this.drag}z`);
      const time = (at) => this.from + ((at - LABELS_PX) / this.plotWidth) * (this.to - this.from);
      const [from, to] = [time(Math.min(this.drag, x)), time(Math.max(this.drag, x))];
      if (event.type === "pointerup") this.setZoom([from, Math.max(to, from + 1e-3)]);
      return null;
    }
    const future = this.at(event.clientX - left, event.clientY - top);
    const related = future ? [future, ...this.before(future).filter(this.visible)] : [];
    focus.setAttribute("d", related.map((each) => this.box(each)).join(""));
    return future;
  }

  setZoom(range) {
    this.zoom = range;
    this.drag = null;
    this.redraw();
  }
}
