// Building and updating elements. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "path", "rect", "text", "line"]);

/** `h("div.card.wide", { title: "x" }, children...)`. The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length) element.setAttribute("class", classes.filter(Boolean).join(" "));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) set(element, name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child !== null && child !== undefined && child !== false) element.append(child);
  }
  return element;
}

function set(element, name, value) {
  // The content security policy refuses a style attribute, but not the style object.
  if (name === "style") element.style.cssText = value;
  else if (value !== null) element.setAttribute(name, value);
}

/** Give `parent` the children of `fresh`, in place, so that focus, scroll and selection survive. */
export function patch(parent, fresh) {
  const olds = [...parent.childNodes];
  const news = [...fresh.childNodes];
  news.forEach((node, index) => {
    const old = olds[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (old.nodeType === Node.TEXT_NODE) old.data === node.data || (old.data = node.data);
    else if (!old.isEqualNode(node)) {
      for (const name of old.getAttributeNames()) {
        if (!node.hasAttribute(name)) old.removeAttribute(name);
      }
      for (const { name, value } of node.attributes) {
        if (old.getAttribute(name) !== value) set(old, name, value);
      }
      patch(old, node);
    }
  });
  for (const old of olds.slice(news.length)) old.remove();
}

/** Show `content` beside the pointer, or with null hide it. */
export function tip(event, content) {
  const box = document.getElementById("tip");
  box.hidden = !content;
  if (!content) return;
  box.replaceChildren(...content);
  box.style.left = `${Math.min(event.clientX + 14, innerWidth - box.offsetWidth - 20)}px`;
  const below = event.clientY + 16;
  const fits = below + box.offsetHeight < innerHeight;
  box.style.top = `${fits ? below : event.clientY - box.offsetHeight - 12}px`;
}
