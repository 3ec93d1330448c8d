// A route is "#/VIEW?OPTIONS". The option "item" is the remote path that the details panel shows. It and the options
// "page", "sort" and "descending" of a listing change without a new rendering of the view.

import { formatQuery } from './api.js';

export function parseRoute() {
  const [, view, query] = /^#?\/?([^?]*)(.*)$/s.exec(location.hash);
  return { view: view || 'projects', options: Object.fromEntries(new URLSearchParams(query)) };
}

export const formatRoute = (view, options = {}) => `#/${view}${formatQuery(options)}`;

/** Returns the current route with the given options changed. */
export function formatChangedRoute(changes) {
  const { view, options } = parseRoute();
  return formatRoute(view, { ...options, ...changes });
}

/** Returns the current route with the details of item, or with none. */
export const formatDetailsRoute = (item) => formatChangedRoute({ item });
