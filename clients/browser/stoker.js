// Stoker's client for pages. `stoker.d.ts` describes it. Every request is safe to repeat.

const TRY_AGAIN = [408, 429, 502, 503, 504];
const BACKOFF_MAX_MS = 1000;
const ATTEMPT_MS = 30_000;
const SILENT_MS = 45_000; // A quiet stream carries a comment every 30 s.

export class StokerError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

function newId() {
  const bytes = crypto.getRandomValues(new Uint8Array(12));
  return [...bytes].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Sends requests to one host until it fails, and then to the next. */
class Hosts {
  #urls;
  #getToken;
  #token;
  #timeoutMs;
  #at;

  constructor({ url, token, timeoutMs = 60_000 }) {
    this.#urls = [url].flat().map((each) => each.replace(/\/$/, ""));
    this.#getToken = typeof token === "function" ? token : () => token;
    this.#timeoutMs = timeoutMs;
    this.#at = Math.floor(Math.random() * this.#urls.length);
  }

  /** What `read` makes of the first good response. `body` is given the ticket of any refusal. */
  async ask(method, path, options = {}) {
    const { query = {}, body, headers, signal, read = (response) => response.json() } = options;
    let dueAt = Date.now() + this.#timeoutMs;
    let ticket = "";
    let hasRenewed = false;
    for (let failures = 1; ; failures++) {
      const token = (this.#token ??= await this.#getToken());
      const attempt = new AbortController();
      const timer = setTimeout(() => attempt.abort(), ATTEMPT_MS);
      const url = `${this.#urls[this.#at]}/v1/${path}?${new URLSearchParams(query)}`;
      const init = {
        method,
        body: body && JSON.stringify(body(ticket)),
        headers: {
          Authorization: `Bearer ${token}`,
          ...(body && { "Content-Type": "application/json" }),
          ...headers,
        },
        signal: AbortSignal.any([attempt.signal, signal].filter(Boolean)),
        cache: "no-store",
      };
      let status = 503;
      let problem;
      try {
        const response = await fetch(url, init);
        if (response.ok) return await read(response, attempt);
        status = response.status;
        problem = (await response.json()).error;
      } catch (error) {
        signal?.throwIfAborted();
        problem = { code: "unavailable", message: error.message };
      } finally {
        clearTimeout(timer);
      }
      if (status === 401 && !hasRenewed) {
        hasRenewed = true;
        this.#token = undefined;
      } else if (problem?.code === "refused") {
        ticket = problem.ticket ?? ticket;
        await sleep(1000 * (problem.retry_after_s ?? 1));
        dueAt = Date.now() + this.#timeoutMs;
      } else if (TRY_AGAIN.includes(status) && Date.now() < dueAt) {
        this.#at = (this.#at + 1) % this.#urls.length;
        await sleep(Math.min(10 * failures ** 2, BACKOFF_MAX_MS) * (1 + Math.random()) / 2);
      } else {
        throw new StokerError(problem?.code ?? "unavailable", problem?.message ?? `HTTP ${status}`);
      }
    }
  }
}

export class Stoker {
  #hosts;

  constructor(options) {
    this.#hosts = new Hosts(options);
  }

  async list(group, { limit = 100 } = {}) {
    const query = { group, order: "updated", limit };
    const read = async (response) => {
      const page = await response.json();
      if (!page.complete) throw new Error("the group's host did not list its sessions");
      return page.sessions;
    };
    return this.#hosts.ask("GET", "sessions", { query, read });
  }

  async open(agent, args = {}, { group, id = newId(), labels = {} } = {}) {
    id = group && !id.startsWith(`${group},`) ? `${group},${id}` : id;
    const path = `sessions/${encodeURIComponent(id)}`;
    const body = (ticket) => ({ agent, args, labels, ticket });
    for (let opening = 1; ; opening = 0) {
      const named = await this.#hosts.ask("GET", `${path}/generation`, { query: { opening } });
      const query = { generation: named.generation };
      try {
        await this.#hosts.ask("PUT", path, { query, body });
        return new Session(this.#hosts, id, named.generation);
      } catch (error) {
        if (error.code !== "stale") throw error;
      }
    }
  }

  session(id) {
    return new Session(this.#hosts, id);
  }
}

export class Session {
  #hosts;
  #path;
  #generation;

  constructor(hosts, id, generation) {
    this.id = id;
    this.#hosts = hosts;
    this.#path = `sessions/${encodeURIComponent(id)}`;
    this.#generation = generation;
  }

  status() {
    return this.#ask("GET", "");
  }

  send(value, { id = newId() } = {}) {
    return this.#ask("PUT", `/messages/${encodeURIComponent(id)}`, { body: () => value });
  }

  answer({ seq, at }, value) {
    return this.#ask("PUT", `/answers/${seq}`, { query: { at }, body: () => value });
  }

  cancel() {
    return this.#ask("POST", "/cancel", { headers: { "Stoker-Request-Id": newId() } });
  }

  close() {
    return this.#ask("POST", "/close");
  }

  async *watch({ after = 0, agents = [], signal } = {}) {
    const query = { tokens: 1, after, agents: agents.join(",") };
    const headers = {};
    const live = new Map();
    const read = (response, attempt) => frames(response, attempt);
    try {
      while (true) {
        const pieces = []; // A stream that breaks before their `id` sends them again.
        const stream = await this.#ask("GET", "/stream", { query, headers, signal, read });
        for await (const { event, id, data } of stream) {
          if (event === "deleted") throw new StokerError("not_found", "the session was deleted");
          if (event === "tokens") pieces.push(JSON.parse(data));
          if (id) headers["Last-Event-ID"] = id;
          if (id && pieces.length) {
            for (const piece of pieces.splice(0)) add(live, piece);
            yield { type: "text", live };
          }
          if (event === "message") {
            const emitted = JSON.parse(data);
            remove(live, emitted.replaces ?? []);
            yield { type: "event", event: emitted, live };
          } else if (event === "end") {
            yield { type: "end", status: JSON.parse(data), live };
            return;
          }
        }
        await sleep(50 + 100 * Math.random());
      }
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  /** A handle keeps to the first session that it finds, and never reaches a later one of its id. */
  async #ask(method, path, options = {}) {
    this.#generation ??= (await this.#hosts.ask("GET", `${this.#path}/generation`)).generation;
    const query = { ...options.query, generation: this.#generation };
    return this.#hosts.ask(method, this.#path + path, { ...options, query });
  }
}

/** The fields of each server-sent event, until the stream ends, breaks or falls silent. */
async function* frames(response, attempt) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = ""; ; ) {
      const timer = setTimeout(() => attempt.abort(), SILENT_MS);
      const { done, value } = await reader.read().catch(() => ({ done: true }));
      clearTimeout(timer);
      if (done) return;
      const whole = (rest + value).split("\n\n");
      rest = whole.pop();
      for (const frame of whole) {
        const lines = frame.split("\n").map((line) => /^([^:]*):? ?(.*)$/s.exec(line).slice(1));
        yield Object.fromEntries(lines);
      }
    }
  } finally {
    attempt.abort();
  }
}

function add(live, { future, offset, text, reasoning = "", tool_call, label = "", tool = "" }) {
  if (!offset || !live.has(future)) {
    live.set(future, { label, tool, text: "", reasoning: "", toolCalls: [] });
  }
  const call = live.get(future);
  call.text += text;
  call.reasoning += reasoning;
  if (tool_call) {
    const { index, id, name } = tool_call;
    (call.toolCalls[index] ??= { id, name, arguments: "" }).arguments += tool_call.arguments;
  }
}

function remove(live, replaced) {
  for (const future of live.keys()) {
    if (replaced.some((each) => `${future}.`.startsWith(`${each}.`))) live.delete(future);
  }
}
