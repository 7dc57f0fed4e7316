// Chooses the view from the address, keeps it fresh, and asks for a token when one is needed.

import { h, patch, tip } from "./dom.js";
import { filesView } from "./files.js";
import { overviewView } from "./overview.js";
import { sessionView } from "./session.js";
import { sessionsView } from "./sessions.js";
import { usageView } from "./usage.js";

const REFRESH_MS = 2000;
const LATE_MS = 2000;
const TIMEOUT_MS = 8000;

const main = document.querySelector("main");
const link = document.getElementById("link");
const signIn = document.getElementById("sign-in");
let view, timer, loaded;

async function ask(path, { headers, ...options }) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}`, {
    headers: { ...headers, ...(token && { Authorization: `Bearer ${token}` }) },
    cache: "no-store",
    ...options,
  });
  if (response.ok) return response;
  const { error } = await response.json();
  throw Object.assign(new Error(error.message), { code: error.code });
}

async function get(path, parse = JSON.parse) {
  return parse(await (await ask(path, { signal: AbortSignal.timeout(TIMEOUT_MS) })).text());
}

function draw() {
  if (loaded) patch(main, h("main", view.render(main.clientWidth)));
}

function showLink(tone, text) {
  link.className = tone;
  link.textContent = text;
  main.classList.toggle("stale", tone !== "live" && loaded);
}

function fail(error) {
  if (error.code === "unauthorized") {
    const tried = sessionStorage.getItem("token");
    document.getElementById("refusal").textContent = tried
      ? "That token is not known to this cluster."
      : "It is kept in this tab only.";
    signIn.hidden = false;
    loaded = false;
    main.replaceChildren();
    showLink("", "");
  } else if (error.code === "forbidden" && view.fallback) {
    location.replace(view.fallback);
  } else {
    const cause = error.code && typeof error.code === "string" ? error.message : "No answer";
    showLink("down", loaded ? `Out of date: ${cause}` : "");
    if (!loaded) main.replaceChildren(h("p.empty", cause));
  }
}

async function refresh() {
  const [mine, began] = [view, performance.now()];
  clearTimeout(timer);
  if (document.hidden && loaded) return showLink("down", "Out of date: this tab was hidden");
  const late = setTimeout(() => {
    if (mine === view && loaded) showLink("down", "Out of date: no answer yet");
  }, LATE_MS);
  try {
    await mine.load(get).finally(() => clearTimeout(late));
    if (mine !== view) return;
    signIn.hidden = loaded = true;
    showLink("live", "Live");
    draw();
  } catch (error) {
    if (mine !== view) return;
    fail(error);
  }
  clearTimeout(timer);
  // What is slow to answer is asked for less often, so that looking never loads a cluster much.
  const pause = Math.min(Math.max(REFRESH_MS, 10 * (performance.now() - began)), TIMEOUT_MS);
  if (signIn.hidden) timer = setTimeout(refresh, pause);
}

function route() {
  const [path, query] = location.hash.slice(2).split("?");
  const [name, id] = path.split("/");
  const options = new URLSearchParams(query);
  view?.close?.();
  if (name === "session" && id) view = sessionView(id, options, draw);
  else if (name === "files" && id) view = filesView(id, options, ask, refresh);
  else if (name === "usage") view = usageView(options);
  else view = name === "sessions" ? sessionsView(options) : overviewView(options);
  document.getElementById("to-overview").setAttribute("aria-current", !name);
  document.getElementById("to-sessions").setAttribute("aria-current", name.startsWith("session"));
  document.getElementById("to-usage").setAttribute("aria-current", name === "usage");
  loaded = false;
  main.replaceChildren(h("p.empty", "Loading…"));
  showLink("", "");
  tip(null, null);
  refresh();
}

function onSubmit(form, act) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act(form.querySelector("input").value.trim());
    form.reset();
  });
}

onSubmit(document.getElementById("find"), (id) => {
  location.hash = `#/session/${encodeURIComponent(id)}`;
});
onSubmit(signIn, (token) => {
  sessionStorage.setItem("token", token);
  refresh();
});
for (const type of ["pointermove", "pointerleave", "pointerdown", "pointerup", "click", "change"]) {
  main.addEventListener(type, (event) => loaded && view.on?.(event));
}
addEventListener("hashchange", route);
addEventListener("resize", draw);
document.addEventListener("visibilitychange", () => signIn.hidden && refresh());
route();
