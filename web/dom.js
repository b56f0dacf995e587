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

/** Replaces the children of element `id` only if they differ from `children`. */
export function setChildren(id, children) {
  const current = getElement(id).childNodes;
  if (current.length !== children.length ||
      children.some((child, index) => !child.isEqualNode(current[index]))) {
    getElement(id).replaceChildren(...children);
  }
}

export function setTable(id, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", String(cell))));
  setChildren(id, [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}
