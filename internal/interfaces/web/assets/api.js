// Calls the peer's HTTP API. The session is in localStorage which, unlike a cookie, is private to one port.

import { createLimiter } from './limiter.js';

const sessionKey = 'pmesh-session';
const ticketPrefix = '#ticket=';

/** Runs the requests that can take long. Browsers open six connections to one host, and the status poll needs one. */
export const limitSlowRequests = createLimiter(5);

/** code is an error code of the API, or, without a response, "unreachable" for a read and "indeterminate" for a change. */
export class ApiError extends Error {
  constructor({ code, message, availability }) {
    super(message);
    this.code = code;
    this.availability = availability;
  }
}

const getSession = () => localStorage.getItem(sessionKey) ?? '';
export const createUnreachableError = () => new ApiError({ code: 'unreachable', message: 'the request got no response' });

/** Returns the query string, with its "?", of the options that have a value. An array repeats its option. */
export function formatQuery(options) {
  const query = String(new URLSearchParams(Object.entries(options).flatMap(([name, values]) => [values].flat().filter(Boolean).map((value) => [name, value]))));
  return query && `?${query}`;
}

export function buildUrl(route, remotePath = '', options = {}) {
  const names = remotePath.split('/');
  // The browser would resolve these names, and so send the request to another file or route.
  if (names.includes('.') || names.includes('..')) throw new ApiError({ code: 'invalid', message: 'a name cannot be "." or ".."' });
  return `/v1/${route}${remotePath && '/'}${names.map(encodeURIComponent).join('/')}${formatQuery(options)}`;
}

export async function sendRequest(url, { token = getSession(), headers, ...options } = {}) {
  const response = await fetch(url, { ...options, cache: 'no-store', headers: { ...headers, Authorization: `Bearer ${token}` } }).catch((error) => {
    throw error.name === 'AbortError' ? error : createUnreachableError();
  });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

export async function getJson(url, signal) {
  return (await sendRequest(url, { signal })).json();
}

/** Is getJson for a route that waits for other devices. */
export const getMeshJson = (url, signal) => limitSlowRequests(() => getJson(url, signal));

export async function sendJson(method, url, body, signal) {
  try {
    return await (await sendRequest(url, { method, signal, body: JSON.stringify(body, (_, value) => value?.toWellFormed?.() ?? value), headers: { 'Content-Type': 'application/json' } })).json();
  } catch (error) {
    throw error.code === 'unreachable' ? new ApiError({ code: 'indeterminate', message: error.message }) : error;
  }
}

/** Returns the preconditions of a request that acts on entry only as the page has shown it. */
export const getPreconditions = (entry) => ({ base: entry.claim, permanode: entry.bundle_path ? undefined : entry.permanode });

/** Returns the entry at remotePath without its children, or null if there is none. */
export async function findEntry(remotePath, signal) {
  try {
    return { ...(await getJson(buildUrl('entries', remotePath, { limit: 1 }), signal)), path: remotePath, entries: undefined, next_cursor: undefined };
  } catch (error) {
    if (error.code === 'not_found') return null;
    throw error;
  }
}

/** Returns url in a form that needs no Authorization header, for media elements and downloads. */
export async function signUrl(url) {
  return (await sendJson('POST', '/v1/web/links', { url })).url;
}

export const hasTicket = () => location.hash.startsWith(ticketPrefix);

/** Exchanges the ticket of the address, if it has one, for a new session. After a failure any earlier session remains. */
export async function redeemTicket() {
  if (!hasTicket()) return;
  const token = location.hash.slice(ticketPrefix.length);
  history.replaceState(null, '', location.pathname);
  const response = await sendRequest('/v1/web/sessions', { method: 'POST', token }).catch(() => null);
  if (response) localStorage.setItem(sessionKey, (await response.json()).session);
}

export function endSession() {
  localStorage.removeItem(sessionKey);
}

/** Uploads a Blob and resolves to the response. It uses XMLHttpRequest because fetch reports no upload progress. */
export function putBody({ url, body }, signal, reportProgress) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    const abortRequest = () => request.abort();
    request.open('PUT', url);
    request.setRequestHeader('Authorization', `Bearer ${getSession()}`);
    request.responseType = 'json';
    request.upload.onprogress = (event) => reportProgress(event.loaded);
    request.onloadend = () => {
      signal.removeEventListener('abort', abortRequest);
      if (request.status === 200 && request.response) resolve(request.response);
      else reject(request.response ? new ApiError(request.response) : new Error('the file could not be read, or the connection was lost'));
    };
    signal.addEventListener('abort', abortRequest);
    request.send(body);
  });
}

/** Returns the entry of a directory that is to get a new child, because the peer would create it again. It is {} while catching up. */
export async function requireDirectory(remotePath) {
  const entry = await findEntry(remotePath).catch((error) => (error.code === 'catching_up' ? {} : Promise.reject(error)));
  if (!entry) throw new Error(`the folder “${remotePath}” no longer exists`);
  return entry;
}

/** Reports whether remotePath is known to exist. A device that is catching up cannot tell, but accepts new entries. */
export async function isPathInUse(remotePath) {
  try {
    return (await findEntry(remotePath)) !== null;
  } catch (error) {
    if (error.code === 'catching_up') return false;
    throw error;
  }
}
