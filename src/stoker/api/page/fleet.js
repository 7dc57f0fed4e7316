// Each pool, with a square for each of its instances.

import { h } from "./dom.js";
import { card, count, facts, meter, percent, tabs } from "./parts.js";

/** What can colour a square: its label, its share from 0 to 1, and what 1 stands for. */
const SHADES = {
  slots: ["Slots", (each) => each.running / each.slots, "all slots busy"],
  queue: ["Queue", (each) => each.queued / each.slots, "a step queued for each slot"],
  pace: ["Pace", (each) => Math.max((each.slowness ?? 1) - 1, 0), "twice as slow as the median"],
  cache: ["Cache", (each) => each.cache_fill, "cache full"],
  prefill: ["Prefill", (each) => each.prefill_busy, "always in prefill"],
  misses: ["Misses", (each) => 4 * shortfall(each), "25 points fewer hits than predicted"],
};

const fill = (share) => (share > 1 ? `full, ${share.toFixed(1)}× needed` : percent(share));
const shortfall = (view) => Math.max(view.hit_rate_predicted - view.hit_rate_observed, 0);

export function fleetCards(pools, chosen) {
  if (!pools.length) return card("Fleet", "", h("p.empty", "No instance has joined."));
  return pools.map((pool) => {
    const offered = pool.serves_models ? Object.keys(SHADES) : ["slots", "queue", "pace"];
    const by = offered.includes(chosen) ? chosen : "slots";
    const [, share, meaning] = SHADES[by];
    const size = pool.instances.length > 120 ? "" : pool.instances.length > 30 ? "mid" : "big";
    const kind = pool.serves_models ? "model servers" : "sandboxes";
    return card(
      [pool.name, h("span.dim", ` ${count(pool.instances.length)} ${kind}`)],
      tabs(offered.map((key) => [SHADES[key][0], `#/?by=${key}`, key === by])),
      h("div.gauges", gauges(pool)),
      h(
        `div.squares.${size}`,
        pool.instances.map((each) => square(each, share(each))),
      ),
      h(
        "div.legend",
        h("span", h("i.ramp"), meaning),
        h("span", h("i.square.has-queue"), "has a queue"),
        h("span", h("i.square.draining"), "draining"),
        h("span", h("i.square.lost"), "lost"),
      ),
    );
  });
}

const square = (instance, share) =>
  h(`i.square.${instance.state}.${instance.queued ? "has-queue" : ""}`, {
    "data-instance": instance.name,
    style: `--heat:${percent(Math.min(share || 0, 1))}`,
  });

const gauge = (name, value, ...bars) =>
  h("div.gauge", h("div.head", h("span.dim", name), h("b", value)), bars);

function gauges(pool) {
  const { running, slots, queued, hit_rate_predicted: predicted, hit_rate_observed: seen } = pool;
  return [
    gauge("Slots", `${count(running)} / ${count(slots)}`, meter(running / slots)),
    gauge("Queued", count(queued), meter(queued / slots)),
    pool.serves_models && [
      gauge("Cache", fill(pool.cache_fill), meter(pool.cache_fill)),
      gauge("Prefill", percent(pool.prefill_busy), meter(pool.prefill_busy)),
      gauge("Hits predicted", percent(predicted, 1), meter(predicted, "quiet")),
      gauge("Hits observed", percent(seen, 1), meter(seen, "good")),
    ],
  ];
}

export function instanceTip(pools, name) {
  for (const pool of name === undefined ? [] : pools) {
    const found = pool.instances.find((each) => each.name === name);
    if (!found) continue;
    const ofModels = [
      ["cache", fill(found.cache_fill)],
      ["prefill", percent(found.prefill_busy)],
      ["hits predicted", percent(found.hit_rate_predicted, 1)],
      ["hits observed", percent(found.hit_rate_observed, 1)],
    ];
    return [
      h("b", name),
      facts([
        ["node", `${found.node}, ${found.state}`],
        ["running", `${found.running} of ${found.slots}`],
        ["queued", count(found.queued)],
        found.slowness && ["pace", `${found.slowness.toFixed(2)}× the median's time`],
        ...(pool.serves_models ? ofModels : []),
      ]),
    ];
  }
  return null;
}
