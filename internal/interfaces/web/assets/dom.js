// Builds DOM nodes. A string always becomes a text node or an attribute value, never markup.

// These characters could make "gpj.exe" read as "exe.jpg".
const bidiControls = /[\u202a-\u202e\u2066-\u2069]/g;

function convertChildren(children) {
  return children
    .flat(Infinity)
    .filter((child) => child || child === 0)
    .map((child) => (child instanceof Node ? child : String(child).replace(bidiControls, '\ufffd')));
}

function createElement(namespace, tagName, ...children) {
  const element = document.createElementNS(namespace, tagName);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...convertChildren(children));
  return element;
}

function createBuilders(namespace) {
  return new Proxy({}, { get: (_, tagName) => createElement.bind(null, namespace, tagName) });
}

/** html.TAG([attributes], ...children) returns an element. An attribute "onNAME" is an event listener. */
export const html = createBuilders('http://www.w3.org/1999/xhtml');
export const svg = createBuilders('http://www.w3.org/2000/svg');

function getFocusKey(element) {
  return element.dataset.key ?? element.getAttribute('aria-label') ?? element.getAttribute('href') ?? element.textContent;
}

/** Replaces the children of container, and moves the focus to the control with the same data-key, label, target or text. */
export function replaceContent(container, ...children) {
  const focusKey = container.contains(document.activeElement) && getFocusKey(document.activeElement);
  container.replaceChildren(...convertChildren(children));
  if (!focusKey) return;
  const controls = [...container.querySelectorAll('a, button, input')];
  const target = controls.find((control) => getFocusKey(control) === focusKey) ?? container.closest('[tabindex]');
  target?.focus({ preventScroll: true });
}
