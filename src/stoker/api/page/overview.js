// The cluster at a glance.

import { h, tip } from "./dom.js";
import { fleetCards, instanceTip } from "./fleet.js";
import { badge, bytes, card, count, duration, meter, percent, rate } from "./parts.js";
import { sessionLink, table } from "./parts.js";

const SAMPLES_MAX = 90;
const SLOWEST = 12;
const LATE_SHARE_MAX = 0.01;

const history = [];

export function overviewView(options) {
  let overview, slowest;
  return {
    fallback: "#/sessions",
    async load(get) {
      const listing = getSlowest(get).catch(() => ({ sessions: [], complete: false }));
      [overview, slowest] = await Promise.all([get("overview"), listing]);
      history.push({ ...overview, pools: null });
      if (history.length > SAMPLES_MAX) history.shift();
    },
    render: () => [
      title(overview),
      overview.warnings.map((warning) => h("p.warning", { role: "alert" }, withCode(warning))),
      h("div.figures", figures(overview)),
      h(
        "div.columns",
        h("div.stack", fleetCards(overview.pools, options.get("by")), hosts(overview.hosts)),
        h(
          "div.stack",
          slowestCard(slowest),
          overview.cells.length > 1 ? cells(overview) : overview.ledgers.map(ledger),
        ),
      ),
    ],
    on: (event) => tip(event, instanceTip(overview.pools, event.target.dataset?.instance)),
  };
}

/** The oldest turns under way. A quiet cluster fills the list with turns that have ended. */
async function getSlowest(get) {
  const path = `sessions?order=slowest&limit=${SLOWEST}`;
  const working = await get(`${path}&state=working`);
  if (working.sessions.length === SLOWEST) return working;
  const all = await get(path);
  const ended = all.sessions.filter(({ state }) => state !== "working");
  const sessions = [...working.sessions, ...ended].slice(0, SLOWEST);
  return { sessions, complete: working.complete && all.complete };
}

const withCode = (text) =>
  text.split(/`([^`]+)`/).map((part, at) => (at % 2 ? h("code", part) : part));

const title = ({ app, version, policy, global_controller }) =>
  h(
    "div.title",
    h("h1", app),
    h(
      "span.dim",
      `version ${version} · ${policy} policy · `,
      global_controller ? `planned by ${global_controller}` : "no global controller",
    ),
  );

const live = ({ sessions }) =>
  (sessions.working ?? 0) + (sessions.waiting ?? 0) + (sessions.parked ?? 0);

const lateShare = ({ short_steps: { recent, recent_late, total, total_late } }) =>
  recent ? recent_late / recent : total_late / (total || 1);

function figures(now) {
  const { door, gate, sessions, short_steps: short } = now;
  const late = lateShare(now);
  return [
    figure(
      "Live sessions",
      count(live(now)),
      "",
      live,
      `${count(sessions.working ?? 0)} working · ${count(sessions.waiting ?? 0)} waiting · ` +
        `${count(sessions.parked ?? 0)} parked`,
    ),
    figure(
      "Work",
      count(now.steps_per_s),
      "steps/s",
      (then) => then.steps_per_s,
      `${count(now.pending_futures)} pending futures`,
    ),
    figure(
      "Admission",
      rate(door.admitted_per_s),
      "admitted/s",
      (then) => then.door.admitted_per_s,
      door.refused_per_s || door.waiting
        ? `${count(door.waiting)} in line · ${rate(door.refused_per_s)} refused/s`
        : "nobody waiting",
      door.limit_per_s === null ? "" : `limit ${rate(door.limit_per_s)}/s`,
      door.refused_per_s || door.waiting ? "warn" : "",
    ),
    figure(
      "Concurrency",
      count(gate.running),
      "agents running",
      (then) => then.gate.running,
      gate.held ? `${count(gate.held)} held back` : "none held back",
      gate.limit === null ? "" : `limit ${count(gate.limit)}`,
      gate.held ? "warn" : "",
    ),
    figure(
      "Short steps",
      short.total ? percent(1 - late, 2) : "–",
      "within 3×",
      (then) => 1 - lateShare(then),
      short.recent
        ? `${count(short.recent_late)} late of ${count(short.recent)} lately`
        : `${count(short.total_late)} late of ${count(short.total)} in all`,
      "promise 99%",
      late > LATE_SHARE_MAX ? "bad" : "good",
    ),
  ];
}

const figure = (name, value, unit, read, note, aside = "", tone = "") =>
  h(
    `section.card.figure-card.${tone}`,
    h("div.head", h("h2", name), h("span.dim", aside)),
    h("div.value", value, h("small", unit)),
    h("div.note", note),
    sparkline(history.map(read)),
  );

function sparkline(samples) {
  const values = samples.length > 1 ? samples : [...samples, ...samples];
  const top = Math.max(...values) || 1;
  const points = values.map((value, at) => `${at},${(29 - (26 * value) / top).toFixed(1)}`);
  const last = values.length - 1;
  return h(
    "svg.spark",
    { viewBox: `0 0 ${last} 30`, preserveAspectRatio: "none", "aria-hidden": true },
    h("path.area", { d: `M0,30L${points.join("L")}L${last},30Z` }),
    h("path.trace", { d: `M${points.join("L")}` }),
  );
}

function slowestCard({ sessions, complete }) {
  const longest = Math.max(...sessions.map((each) => each.turn_s));
  const rows = sessions.map((each) => [
    sessionLink(each.id),
    h("span.id", each.tenant),
    each.state === "working" ? count(each.pending) : badge(each.state),
    h("div.inline", meter(each.turn_s / longest), duration(each.turn_s)),
  ]);
  const whenEmpty = complete ? "No session yet." : "The hosts did not list their sessions.";
  return card(
    "Slowest sessions",
    h("a", { href: "#/sessions" }, "All sessions"),
    h("div.slowest", table(["Session", "Tenant", ">Pending", ">Turn"], rows, whenEmpty)),
    !complete && rows.length > 0 && h("p.dim", "Some hosts did not answer, so some are missing."),
  );
}

function hosts(all) {
  const rows = all.map((host) => [
    [host.name, " ", !host.ledger_reachable && badge("isolated")],
    count(host.shards),
    count(host.live_sessions),
    count(host.pending_futures),
    `${rate(host.commit_ms_p50)} ms`,
    `${rate(host.commit_ms_p99)} ms`,
    ...[host.memory, host.load].map((share) => `${Math.round(100 * share)}%`),
  ]);
  const headings = ["Host", ">Shards", ">Sessions", ">Pending futures", ">Commit p50", ">p99"];
  headings.push(">Memory", ">Load");
  return card("Hosts", "", table(headings, rows, "No host has answered."));
}

function cells({ cells, ledgers }) {
  const rows = cells.map(({ cell, hosts, shards, live_sessions }) => {
    const members = ledgers.find((each) => each.cell === cell)?.members ?? [];
    const fullest = Math.max(0, ...members.map(({ blobs }) => blobs?.used_bytes ?? 0));
    const voting = `${members.filter(votes).length} of ${members.length}`;
    return [`${cell}`, count(hosts), count(shards), count(live_sessions), voting, bytes(fullest)];
  });
  const headings = ["Cell", ">Hosts", ">Shards", ">Sessions", ">Voting", ">Blobs"];
  return card("Cells", "", table(headings, rows, ""));
}

const votes = ({ role }) => role === "leader" || role === "follower";

function ledger({ members, quota_bytes }) {
  const rows = members.map(({ name, role, used_bytes, blobs }) => [
    name,
    badge(role),
    h("div.inline", quota_bytes > 0 && meter(used_bytes / quota_bytes), bytes(used_bytes)),
    blobs ? bytes(blobs.used_bytes) : "",
  ]);
  const voting = members.filter(votes).length;
  const aside = members.length === 1 ? "one replica" : `${voting} of ${members.length} voting`;
  const heads = ["Member", "Role", ">Size", ">Blobs"];
  return card("Ledger", aside, table(heads, rows, "No member has answered."));
}
