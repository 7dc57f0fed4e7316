// What each tenant has used in a month, and how much of its budget that is.

import { h } from "./dom.js";
import { card, count, duration, meter, percent, table, tabs } from "./parts.js";

const ROWS_MAX = 200;
const FIGURES = ["Pool", ">Steps", ">Prompt tokens", ">Cached", ">Output tokens", ">Time"];

const tokens = (row) => row.prompt_tokens + row.output_tokens;
const dayBefore = (day) => new Date(Date.parse(day) - 864e5).toISOString().slice(0, 10);

export function usageView(options) {
  const chosen = { tenant: options.get("tenant") ?? "", until: options.get("until") ?? "" };
  const query = (changes) =>
    new URLSearchParams(Object.entries({ ...chosen, ...changes }).filter(([, value]) => value));
  const link = (tenant) => h("a.id", { href: `#/usage?${query({ tenant })}` }, tenant);
  let month, today, tenants;

  const figures = (row) => [
    row.day ?? link(row.tenant),
    row.pool,
    count(row.steps),
    ...[row.prompt_tokens, row.cached_tokens, row.output_tokens].map((each) =>
      row.pool === "sandbox" ? "" : count(each),
    ),
    duration(row.seconds),
  ];

  function budgets() {
    const periods = Object.entries({ day: today, month }).flatMap(([period, { rows }]) => {
      const used = new Map();
      for (const row of rows) used.set(row.tenant, (used.get(row.tenant) ?? 0) + tokens(row));
      return tenants.flatMap(({ name, [`tokens_per_${period}`]: budget }) => {
        const spent = used.get(name) ?? 0;
        const share = budget ? spent / budget : 1;
        return budget === null ? [] : [{ name, period, budget, spent, share }];
      });
    });
    periods.sort((one, other) => other.share - one.share);
    const rows = periods
      .slice(0, ROWS_MAX)
      .map(({ name, period, budget, spent, share }) => [
        link(name),
        `${count(budget)} a ${period}`,
        count(spent),
        share < 1 ? percent(Math.floor(share * 100) / 100) : "used up",
        meter(share, share < 1 ? "" : "bad"),
      ]);
    return card("Budgets", "", table(["Tenant", ">Tokens", ">Used", ">Share", ""], rows));
  }

  return {
    async load(get) {
      month = await get(`usage?${query({ by_day: chosen.tenant && 1 })}`);
      const listed = await get("tenants").catch((error) => {
        if (error.code !== "forbidden") throw error;
      });
      const shown = (listed?.tenants ?? []).filter(
        (each) =>
          !chosen.until &&
          [each.name, ""].includes(chosen.tenant) &&
          (each.tokens_per_day ?? each.tokens_per_month) !== null,
      );
      if (shown.length) today = await get(`usage?${query({ since: month.until })}`);
      tenants = shown;
    },
    render() {
      const rows = [...month.rows].reverse();
      if (!chosen.tenant) rows.sort((a, b) => tokens(b) - tokens(a) || b.seconds - a.seconds);
      return [
        h("div.title", h("h1", chosen.tenant ? `Usage of ${chosen.tenant}` : "Usage")),
        tenants.length > 0 && budgets(),
        card(
          `${month.since} to ${month.until}, in UTC`,
          tabs([
            ["the month before", `#/usage?${query({ until: dayBefore(month.since) })}`, false],
            ["this month", `#/usage?${query({ until: "" })}`, !chosen.until],
          ]),
          table(
            [chosen.tenant ? "Day" : "Tenant", ...FIGURES],
            rows.slice(0, ROWS_MAX).map(figures),
            "Nothing was used.",
          ),
          rows.length > ROWS_MAX &&
            h("p.dim", `These are ${ROWS_MAX} of ${count(rows.length)}. stoker usage has all.`),
        ),
      ];
    },
  };
}
