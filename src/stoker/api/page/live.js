// A session's live text: each call's output so far, until an event replaces it.

import { h } from "./dom.js";
import { card } from "./parts.js";

const CALLS_MAX = 24;
const CHARS_MAX = 4000;
const RETRY_MS = 500;

/** Each server-sent event of a response, as its fields. `EventSource` cannot send a token. */
async function* frames(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let read; !(read = await reader.read()).done; ) {
    const whole = (rest + read.value).split("\n\n");
    rest = whole.pop();
    for (const frame of whole) {
      const lines = frame.split("\n").map((line) => /^(\w*): ?(.*)$/s.exec(line).slice(1));
      yield Object.fromEntries(lines);
    }
  }
}

export class LiveText {
  #calls = new Map();
  #stop = new AbortController();
  #redraw;
  #isDue = false;

  /** It follows the stream at `path`, through any lost host, until it is closed. */
  constructor(path, redraw) {
    this.#redraw = redraw;
    this.#follow(path);
  }

  close() {
    this.#stop.abort();
  }

  render() {
    if (!this.#calls.size) return card("Live text", "", h("p.empty", "No call has any now."));
    return [...this.#calls].map(([future, { title, text }]) => card(title, future, h("pre", text)));
  }

  async #follow(path) {
    const token = sessionStorage.getItem("token");
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const { signal } = this.#stop;
    while (!signal.aborted) {
      try {
        const response = await fetch(`v1/${path}`, { headers, signal, cache: "no-store" });
        if (!response.ok && response.status < 500) return;
        let pieces = []; // A stream that breaks before their `id` sends them again.
        for await (const { event, id, data } of response.ok ? frames(response) : []) {
          if (event === "end" || event === "deleted") return;
          if (event === "tokens") pieces.push(JSON.parse(data));
          if (!id) continue;
          for (const piece of pieces.splice(0)) this.#add(piece);
          if (event === "message") this.#remove(JSON.parse(data).replaces ?? []);
          headers["Last-Event-ID"] = id;
          this.#drawSoon();
        }
      } catch (error) {
        if (!(error instanceof TypeError || signal.aborted)) throw error; // The host has gone.
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  #add({ future, offset, text, reasoning, tool_call: call, label, tool }) {
    const before = (offset && this.#calls.get(future)?.text) || "";
    const more = call ? (call.name && `\n${call.name} `) + call.arguments : reasoning || text;
    const title = [label, tool].filter(Boolean).join(" ") || "Model";
    this.#calls.set(future, { title, text: (before + more).slice(-CHARS_MAX).toWellFormed() });
    if (this.#calls.size > CALLS_MAX) this.#calls.delete(this.#calls.keys().next().value);
  }

  #remove(replaced) {
    for (const future of this.#calls.keys()) {
      if (replaced.some((id) => `${future}.`.startsWith(`${id}.`))) this.#calls.delete(future);
    }
  }

  #drawSoon() {
    if (this.#isDue) return;
    this.#isDue = true;
    requestAnimationFrame(() => {
      this.#isDue = false;
      this.#redraw();
    });
  }
}
