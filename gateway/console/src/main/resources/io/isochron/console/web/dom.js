// Elements are only ever made here, and a string always becomes a text node.

export const byId = id => document.getElementById(id);

export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter(child => child != null));
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Replaces an element's content only if it differs, so that a selection outlives a refresh. */
export function show(parent, ...children) {
  const next = el('div', '', ...children).childNodes;
  const now = parent.childNodes;
  if (next.length !== now.length || [...next].some((node, i) => !node.isEqualNode(now[i]))) {
    parent.replaceChildren(...next);
  }
}

export function titled(element, title) {
  element.title = title;
  return element;
}

/** The items of a legend, from pairs of a class and a name. */
export const legend = keys => keys.map(([className, name]) => el('li', '', el('i', className), name));
