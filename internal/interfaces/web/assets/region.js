import { renderError, renderNotice } from './components.js';
import { html, replaceContent } from './dom.js';
import { state, updates } from './state.js';

// After a load that took t, polls are ignored for idleFactor * t, so an expensive query cannot keep the peer busy.
const idleFactor = 4;
// The peer waits this long for a silent device. The wait is no work, so it does not delay the next load.
const deviceTimeoutMs = 5000;
const defaultConfirmationTimeoutMs = 2000;

const renderCheckingNotice = () => renderNotice('neutral', 'Checking again…');

class LiveRegion extends HTMLElement {
  #connection;
  #request;
  #nextLoadTime = 0;
  #renderedJson;
  /** Renders what replaces the data on expiry. It is unset if the data does not expire. */
  #renderExpired;
  /** Is set if the running load may have waited for a frozen peer, which is no work. */
  #hasStalled = false;

  connectedCallback() {
    this.#connection = new AbortController();
    const { signal } = this.#connection;
    updates.addEventListener('poll', () => this.#handlePoll(), { signal });
    updates.addEventListener('mutation', () => this.reloadData(), { signal });
    if (this.options.followsRoute) addEventListener('hashchange', () => this.reloadData(), { signal });
    // A hidden tab does not poll, so its data is old when it is shown again.
    document.addEventListener('visibilitychange', () => this.#handleVisibilityChange(), { signal });
    this.reloadData();
  }

  disconnectedCallback() {
    this.#connection.abort();
    this.#request.abort();
  }

  /** Aborts when the region leaves the document. */
  get signal() {
    return this.#connection.signal;
  }

  #handleVisibilityChange() {
    this.#hasStalled = true;
    this.#expireData();
  }

  #handlePoll() {
    this.#hasStalled ||= Boolean(state.error);
    if (state.error && this.options.unknownText) {
      this.#request.abort();
      this.#nextLoadTime = 0;
      this.#showUnknownState();
    } else if (performance.now() >= this.#nextLoadTime) this.reloadData();
  }

  #showContent(json, renderContent, renderExpired) {
    if (json !== this.#renderedJson) replaceContent(this, renderContent());
    this.#renderedJson = json;
    this.#renderExpired = renderExpired;
  }

  #showUnknownState() {
    this.#showContent('unknown', () => renderNotice('neutral', this.options.unknownText));
  }

  #expireData() {
    if (!this.#renderExpired) return;
    this.#showContent('expired', this.#renderExpired);
    if (this.#nextLoadTime < Infinity) this.#nextLoadTime = 0;
  }

  async reloadData() {
    this.#request?.abort();
    this.#request = new AbortController();
    this.#nextLoadTime = Infinity;
    const { signal } = this.#request;
    const { load, render, intervalMs = 0, unknownText, expires, hasTimedOut, onRender } = this.options;
    const { maxIdleMs = Infinity, confirmationTimeoutMs = defaultConfirmationTimeoutMs, renderExpired = renderCheckingNotice } = this.options;
    this.#hasStalled = Boolean(state.error);
    const startTime = performance.now();
    const timer = setTimeout(() => this.#expireData(), confirmationTimeoutMs);
    let data, failure;
    try {
      data = await load(signal);
    } catch (error) {
      failure = error;
    }
    clearTimeout(timer);
    if (signal.aborted) return;
    const busyMs = performance.now() - startTime - (data && hasTimedOut?.(data) ? deviceTimeoutMs : 0);
    this.#nextLoadTime = performance.now() + Math.max(intervalMs, this.#hasStalled ? 0 : Math.min(maxIdleMs, idleFactor * busyMs));
    if (failure?.code === 'unreachable' && unknownText) return this.#showUnknownState();
    // The header reports a stopped peer, so other data stays.
    if (failure?.code === 'unreachable' && this.#renderedJson) return;
    if (failure) return this.#showContent(JSON.stringify([null, failure.message]), () => renderError(failure));
    this.#showContent(JSON.stringify([data]), () => render(data), expires?.(data) && (() => renderExpired(data)));
    onRender?.(data);
  }
}
customElements.define('live-region', LiveRegion);

/**
 * Returns an element that shows render(await load(signal)), or the error. While it is in the document it loads again
 * after each mutation, after a poll at most every intervalMs, and with followsRoute after a change of the route.
 * It renders only data that has changed, and calls onRender(data) after each load. Until the first result it shows
 * loadingText, or nothing if isQuiet is set.
 *
 * While the peer does not answer, it shows unknownText instead of its last data, if that is set. Data for which
 * expires(data) is true is shown only while loads keep confirming it: once a load has taken confirmationTimeoutMs,
 * renderExpired(data) replaces it. hasTimedOut(data) says that a device did not answer. maxIdleMs bounds the pause after a slow load.
 */
export function createRegion(options) {
  const region = Object.assign(new LiveRegion(), { options });
  if (!options.isQuiet) region.append(html.p({ class: 'loading muted' }, options.loadingText ?? 'Loading…'));
  return region;
}
