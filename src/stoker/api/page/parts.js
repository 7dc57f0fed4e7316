// Figures as people read them, and the pieces that several views share.

import { h } from "./dom.js";

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const count = (number) => whole.format(number);
export const rate = (number) => (number < 100 ? number.toFixed(1) : count(number));
export const percent = (share, digits = 0) => `${(share * 100).toFixed(digits)}%`;
export const bytes = (size) => (size < 1e9 ? `${rate(size / 1e6)} MB` : `${rate(size / 1e9)} GB`);

export function duration(seconds) {
  if (seconds < 0.9995) return `${(seconds * 1000).toFixed(0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 9.95 ? 1 : 0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const card = (title, aside, ...body) =>
  h("section.card", h("div.head", h("h2", title), h("span.dim", aside)), body);

export const badge = (word) => h(`span.badge.is-${word}`, word);

export const meter = (share, tone = "") =>
  h(`div.meter.${tone}`, h("i", { style: `width:${percent(Math.min(share || 0, 1), 1)}` }));

export const facts = (pairs) =>
  h(
    "dl",
    pairs.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]),
  );

/** A heading that starts with `>` is of a column of figures. */
export function table(headings, rows, whenEmpty) {
  if (!rows.length) return h("p.empty", whenEmpty);
  const align = headings.map((heading) => (heading.startsWith(">") ? "figure" : ""));
  const line = (tag, cells) =>
    h(
      "tr",
      cells.map((cell, at) => h(`${tag}.${align[at]}`, cell)),
    );
  const head = line(
    "th",
    headings.map((heading) => heading.replace(">", "")),
  );
  const body = rows.map((cells) => line("td", cells));
  return h("div.scroll", h("table", h("thead", head), h("tbody", body)));
}

export const sessionLink = (id) =>
  h("a.id", { href: `#/session/${encodeURIComponent(id)}`, title: id }, id);

/** Links that choose one of several `[label, href, chosen]`. */
export const tabs = (choices) =>
  h(
    "span.tabs",
    choices.map(([label, href, chosen]) => h("a", { href, "aria-current": chosen }, label)),
  );
