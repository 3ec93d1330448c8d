// The table of entries that the files and search views share.

import { buildUrl, getJson } from '../api.js';
import { renderBadge, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatExactTime, formatSize, formatTime, getParentPath } from '../format.js';
import { renderIcon } from '../icons.js';
import { createLimiter } from '../limiter.js';
import { getEntryKind } from '../media.js';
import { describeAvailability } from '../messages.js';
import { createRegion } from '../region.js';
import { formatChangedRoute, formatDetailsRoute, formatRoute, parseRoute } from '../router.js';
import { renderLockBadge } from './lock.js';

const maxListedTags = 4;
const limitSubtreeRequests = createLimiter(1);

export const renderTagLink = (tag) => html.a({ class: 'tag truncate', href: formatRoute('search', { tag }) }, tag);

/** Returns the order that the route selects. sort is "name", "size", "mtime" or, in a search for words, "relevance". */
export function parseOrder() {
  const { sort, descending, name } = parseRoute().options;
  if (['name', 'size', 'mtime'].includes(sort)) return { sort, descending: Boolean(descending) };
  return name ? { sort: 'relevance', descending: false } : { sort: 'name', descending: Boolean(descending) };
}

/** Returns a link that changes options of the route as it is at the click. changes may be a function that returns them. */
export function renderRouteLink(changes, attributes, ...children) {
  const formatTarget = () => formatChangedRoute(changes instanceof Function ? changes() : changes);
  return html.a({ ...attributes, href: formatTarget(), onclick: (event) => event.currentTarget.setAttribute('href', formatTarget()) }, children);
}

export function renderDetailsLink(entry) {
  const label = `Details of ${entry.name}`;
  return html.a({ class: 'button icon-button', href: formatDetailsRoute(entry.path), 'aria-label': label, title: label }, renderIcon('info'));
}

/** Counts the files of a pinned entry that are not on this device. A directory's own entry is always complete. */
export function renderMissingFiles(entry) {
  const countFiles = async (signal) => (await getJson(buildUrl('subtrees', entry.path), signal)).incomplete_count;
  const renderCount = (count) => count !== 0 && renderBadge('warning', count ? `${formatCount(count, 'file')} not here` : 'Content not checked');
  return !entry.claim && !entry.bundle_path && createRegion({ isQuiet: true, intervalMs: 5000, load: (signal) => limitSubtreeRequests(() => countFiles(signal)).catch(() => null), render: renderCount });
}

function renderName(entry, showsLocation) {
  const href = entry.type === 'directory' ? formatRoute('files', { path: entry.path, deleted: entry.deleted }) : formatDetailsRoute(entry.path);
  const parentPath = getParentPath(entry.path);
  const availability = !entry.complete && !entry.deleted && describeAvailability(entry);
  return html.div(
    { class: 'entry' },
    renderIcon(getEntryKind(entry)),
    html.div(
      html.a({ class: 'entry-name', href }, entry.name),
      entry.bundle && renderBadge('neutral', 'Bundle'),
      entry.conflict && renderBadge('warning', 'Conflict'),
      entry.lock && renderLockBadge(entry.lock),
      entry.pinned && [renderBadge('info', 'Pinned'), renderMissingFiles(entry)],
      availability && renderBadge(availability.tone, availability.label),
      entry.tags.slice(0, maxListedTags).map(renderTagLink),
      entry.tags.length > maxListedTags && html.small({ class: 'muted' }, `+${entry.tags.length - maxListedTags}`),
      showsLocation && html.small({ class: 'entry-location muted' }, html.a({ href: formatRoute('files', { path: parentPath, item: entry.path }) }, parentPath)),
    ),
  );
}

function openRow({ target, currentTarget }) {
  if (!target.closest('a, button, .selector')) currentTarget.querySelector('.entry-name').click();
}

/** Marks the row below container whose details are open. */
export function markSelectedEntry(container) {
  const { item } = parseRoute().options;
  for (const row of container.querySelectorAll('tr[data-path]')) row.ariaCurrent = row.dataset.path === item ? 'true' : null;
}

/** A first click sorts names in ascending order, and sizes and times in descending order. */
function buildSortableColumn(label, sort, order, column) {
  const isSorted = order.sort === sort;
  // The route is ahead of order while a page loads.
  const getChanges = () => ({ sort, descending: parseOrder().sort === sort ? !parseOrder().descending : sort !== 'name', page: 1 });
  return {
    ...column,
    ariaSort: isSorted && (order.descending ? 'descending' : 'ascending'),
    label: renderRouteLink(getChanges, { class: 'sort', 'aria-label': `Sort by ${label.toLowerCase()}` }, label, isSorted && renderIcon('sort')),
  };
}

/** Each of entries has its path. renderAction returns the control at the end of a row. selection is optional. */
export function renderEntries(entries, { order, selection, showsLocation = false, renderAction = renderDetailsLink }) {
  selection?.setEntries(entries);
  const columns = [
    selection?.buildColumn(),
    buildSortableColumn('Name', 'name', order, { render: (entry) => renderName(entry, showsLocation) }),
    buildSortableColumn('Size', 'size', order, { className: 'numeric', render: (entry) => entry.claim && formatSize(entry.size) }),
    buildSortableColumn('Modified', 'mtime', order, { className: 'numeric optional', render: (entry) => html.span({ title: formatExactTime(entry.mtime) }, formatTime(entry.mtime)) }),
    { label: 'Actions', className: 'controls', render: renderAction },
  ];
  const table = renderTable('Files', columns.filter(Boolean), entries, (entry) => ({ 'data-path': entry.path, onclick: openRow }));
  markSelectedEntry(table);
  return html.div({ class: 'card flush' }, table);
}
