// Users' JSON, kept as text. `JSON.parse` would round long numbers and reorder keys like "2".

const USERS_FIELDS = new Set(['"result"', '"value"']);
const DEPTHS = { "[": 1, "{": 1, "]": -1, "}": -1 };

/** Each token of valid JSON, with its position. */
function* tokens(json) {
  const start = /["[\]{},:]|[^\s"[\]{},:]+/g;
  for (let match; (match = start.exec(json)); ) {
    if (match[0] === '"') {
      let end = match.index + 1;
      while (end < json.length && json[end] !== '"') end += json[end] === "\\" ? 2 : 1;
      start.lastIndex = end + 1;
    }
    yield [json.slice(match.index, start.lastIndex), match.index];
  }
}

/** As `JSON.parse`, but a session's `result` and an event's `value` stay JSON text. */
export function parseSparingValues(json) {
  const pieces = [];
  let [copied, previous, depth] = [0, "", null];
  for (const [token, at] of tokens(json)) {
    if (depth !== null) {
      depth += DEPTHS[token] ?? 0;
      if (depth === 0) {
        pieces.push(JSON.stringify(json.slice(copied, at + token.length).trim()));
        [copied, depth] = [at + token.length, null];
      }
    } else if (token === ":" && USERS_FIELDS.has(previous)) {
      pieces.push(json.slice(copied, at + 1));
      [copied, depth] = [at + 1, 0];
    }
    previous = token;
  }
  return JSON.parse(pieces.join("") + json.slice(copied));
}

/** The same tokens, indented. It stops soon after `most` characters. */
export function indent(json, most) {
  let [text, depth, previous] = ["", 0, ""];
  for (const [token] of tokens(json)) {
    const [opened, closes] = [DEPTHS[previous] === 1, DEPTHS[token] === -1];
    if (closes) depth -= 1;
    if (opened !== closes || previous === ",") text += `\n${"  ".repeat(depth)}`;
    if (DEPTHS[token] === 1) depth += 1;
    text += token === ":" ? ": " : token;
    if (text.length > most) break;
    previous = token;
  }
  return text;
}
