// Every string reaches the page as a text node, so that what users type is never parsed as HTML.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className = "", ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Leaves an unchanged element alone, which keeps the user's selection. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export function setNote(id, text, isError = false) {
  setText(id, text);
  getElement(id).classList.toggle("error", isError);
}

/** Replaces only those children of element `id` that differ, so that the others keep the focus. */
export function setChildren(id, children) {
  const parent = getElement(id);
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (!child.isEqualNode(current)) current.replaceWith(child);
  });
}

/** A cell is a text, a number or an element. */
export function setTable(id, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  setChildren(id, [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}
