// Buttons, dialogs and toasts: everything that runs a command and reports its outcome.

import { sendRequest, signUrl } from './api.js';
import { renderActions, renderError, renderNotice } from './components.js';
import { html, replaceContent } from './dom.js';
import { renderIcon } from './icons.js';
import { describeError } from './messages.js';
import { announceMutation } from './state.js';

const toastDurationMs = 5000;

/** Shows message in place of the previous one. An error or a warning stays until it is dismissed or the route changes. */
export function showToast(message, tone = 'success') {
  const toast = renderNotice(tone, message);
  toast.append(createIconButton('close', 'Dismiss', () => toast.remove()));
  replaceContent(document.getElementById('toasts'), toast);
  if (tone === 'danger' || tone === 'warning') addEventListener('hashchange', () => toast.remove(), { once: true });
  else setTimeout(() => toast.remove(), toastDurationMs);
}

/**
 * Waits for a mutating request, updates the page, also after a failure, and reports the outcome.
 * describeResult(response) returns the message, or [message, tone].
 */
export async function commitChange(request, describeResult) {
  const response = await request.finally(announceMutation);
  showToast(...[describeResult(response)].flat());
}

/** Returns a rejection handler that replaces the errors with the codes in messages by those messages. */
export const explainErrors = (messages) => (error) => {
  throw messages[error.code] ? new Error(messages[error.code]) : error;
};

/** Is explainErrors for a request with the preconditions of entry. */
export function explainStaleEntry(entry) {
  const message = `“${entry.name}” was changed, moved or deleted meanwhile, so nothing was done. Check it and try again.`;
  return explainErrors({ conflict: message, not_found: message });
}

/** Runs action unless button is already running one. The button is not disabled, because it would lose the focus. */
export async function runAction(button, action, reportError = (error) => showToast(describeError(error), 'danger')) {
  if (button.hasAttribute('aria-busy')) return;
  button.setAttribute('aria-busy', 'true');
  try {
    await action();
  } catch (error) {
    if (error.name !== 'AbortError') reportError(error);
  } finally {
    button.removeAttribute('aria-busy');
  }
}

export function createButton(label, action, { icon, ...attributes } = {}) {
  const button = html.button({ type: 'button', ...attributes, onclick: (event) => runAction(button, () => action(event)) }, icon && renderIcon(icon), label);
  return button;
}

export function createIconButton(icon, label, action, attributes) {
  return createButton('', action, { icon, class: 'icon-button', 'aria-label': label, title: label, ...attributes });
}

/**
 * Shows a modal form. submit, which is optional, gets the fields' values and a signal that closing the dialog aborts.
 * The dialog stays open if it throws.
 * Each of alternatives is a further { label, submit }.
 */
export function showDialog({ title, content, submitLabel, submit, isDestructive, alternatives = [], isWide }) {
  const errorContainer = html.div();
  const closed = new AbortController();
  const submitForm = (button, action) => {
    const submitValues = async () => {
      await action(Object.fromEntries(new FormData(form)), closed.signal);
      dialog.close();
    };
    runAction(button, submitValues, (error) => replaceContent(errorContainer, renderError(error)));
  };
  const submitButton = submit && html.button({ class: isDestructive ? 'destructive' : 'primary' }, submitLabel);
  const handleSubmit = (event) => {
    event.preventDefault();
    submitForm(submitButton, submit);
  };
  const buttons = [
    createButton(submit ? 'Cancel' : 'Close', () => dialog.close()),
    alternatives.map((choice) => html.button({ type: 'button', onclick: (event) => submitForm(event.currentTarget, choice.submit) }, choice.label)),
    submitButton,
  ];
  const form = html.form({ class: 'stack', onsubmit: handleSubmit }, html.h2(title), content, errorContainer, renderActions(buttons));
  const dialog = html.dialog({ class: isWide && 'wide', 'aria-label': title, onclose: () => dialog.remove() }, form);
  dialog.addEventListener('close', () => closed.abort());
  document.body.append(dialog);
  dialog.showModal();
}

/** Hands url to the browser's download manager, after checking it so that a failure can be explained. */
export async function downloadUrl(url, fileName) {
  await (await sendRequest(url)).body.cancel();
  html.a({ href: await signUrl(url), download: fileName }).click();
}
