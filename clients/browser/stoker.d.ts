export type State = "working" | "waiting" | "parked" | "done" | "failed" | "cancelled" | "closed";

export interface Status {
  id: string;
  agent: string;
  state: State;
  created_at: number;
  updated_at: number;
  turns: number;
  events: number;
  result: unknown;
  error: { kind: string; message: string } | null;
  generation: string;
  /** The `seq` of each open question. */
  questions: number[];
  labels: Record<string, string>;
  /** What it has used of each pool since it was opened. */
  usage: Record<string, Usage>;
}

export interface Usage {
  steps: number;
  prompt_tokens: number;
  cached_tokens: number;
  output_tokens: number;
  seconds: number;
}

/** A value that the session emitted. With a `schema`, it is a question. */
export interface SessionEvent<T = unknown> {
  seq: number;
  at: number;
  value: T;
  schema?: object;
  closed?: boolean;
  replaces?: string[];
}

/** All that one call has said so far. It is not final, and can start over. */
export interface LiveText {
  label: string;
  /** The tool that wrote `text`. Empty for a model. */
  tool: string;
  text: string;
  reasoning: string;
  toolCalls: { id: string; name: string; arguments: string }[];
}

/** `live` has the text of each call that no event has replaced, by its future's id. */
export type Update<T = unknown> = { live: ReadonlyMap<string, LiveText> } & (
  | { type: "text" }
  | { type: "event"; event: SessionEvent<T> }
  | { type: "end"; status: Status }
);

export interface Options {
  /** Of one host, or of several to try in turn. */
  url: string | string[];
  /** A function is called for the first token, and again whenever one is refused. */
  token: string | (() => string | Promise<string>);
  /** How long a request may keep failing. The default is 60,000. */
  timeoutMs?: number;
}

export class StokerError extends Error {
  /** Such as `not_found` or `forbidden`. After `unavailable`, the request may have taken effect. */
  readonly code: string;
}

export class Stoker {
  constructor(options: Options);
  /** The latest first. */
  list(group: string, options?: { limit?: number }): Promise<Status[]>;
  /** It waits in line while the cluster is full. */
  open(
    agent: string,
    args?: Record<string, unknown>,
    options?: { group?: string; id?: string; labels?: Record<string, string> },
  ): Promise<Session>;
  /** A handle on an open session. Nothing is sent. */
  session(id: string): Session;
}

export class Session {
  private constructor();
  readonly id: string;
  status(): Promise<Status>;
  /** Resolves once the message is durable. Give `id` to make your own retries safe too. */
  send(value: unknown, options?: { id?: string }): Promise<Status>;
  answer(question: SessionEvent, value: unknown): Promise<Status>;
  cancel(): Promise<Status>;
  close(): Promise<Status>;
  /** Each event past `after`, once and in order, and the calls under way from their start. It goes
   * on through lost connections and hosts, until the session ends or `signal` aborts it. */
  watch<T = unknown>(options?: {
    after?: number;
    agents?: string[];
    signal?: AbortSignal;
  }): AsyncGenerator<Update<T>, void>;
}
