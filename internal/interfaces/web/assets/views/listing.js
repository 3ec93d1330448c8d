// One directory's entries, a page at a time. The route has the page and the order, and the history the scroll position.

import { commitChange, createButton, explainErrors } from '../actions.js';
import { buildUrl, getJson, sendJson } from '../api.js';
import { renderEmptyState, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatFiles, getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { formatChangedRoute, formatRoute, parseRoute } from '../router.js';
import { findProject, state } from '../state.js';
import { parseOrder, renderDetailsLink, renderEntries, renderRouteLink } from './entries.js';
import { isGridChosen, renderGrid } from './grid.js';
import { Selection } from './selection.js';

const pageSize = 100;
const forwardingNotice = 'This device is still catching up, so this list comes from another device.';
// The peer sorts the whole directory for each page, so a large one is read again only after a change, or at this age.
const maxPageAgeMs = 10_000;

function describeRestore(entry, { claim, omitted_count: omittedCount }) {
  if (!claim) return [`“${entry.name}” was already restored.`, 'info'];
  if (!omittedCount) return `Restored “${entry.name}”.`;
  const link = html.a({ class: 'link', href: formatRoute('files', { path: entry.path, deleted: true }) }, 'Show them');
  return [html.span(`Restored “${entry.name}”, without ${formatCount(omittedCount, 'item')} that had been deleted separately. `, link), 'warning'];
}

function createRestoreButton(entry) {
  const restoreEntry = () => {
    const request = sendJson('POST', '/v1/restore', { path: entry.path, permanode: entry.permanode, deleted: true });
    const messages = { conflict: `The name “${entry.name}” is in use again. Rename that item first.`, not_found: `“${entry.name}” is no longer among the deleted files.` };
    return commitChange(request.catch(explainErrors(messages)), (summary) => describeRestore(entry, summary));
  };
  return createButton('Restore', restoreEntry, { icon: 'restore', 'aria-label': `Restore ${entry.name}`, 'data-key': entry.permanode });
}

function renderEmptyDirectory(deleted) {
  return deleted
    ? renderEmptyState('trash', 'No deleted files', 'Files that are deleted from this folder appear here, and can be restored.')
    : renderEmptyState('upload', 'This folder is empty', 'Drag files or whole folders here to upload them.');
}

function renderPager({ entries, offset, directory_count: directoryCount, file_count: fileCount, byte_count: byteCount }) {
  const totals = [directoryCount > 0 && formatCount(directoryCount, 'folder'), fileCount > 0 && formatFiles(fileCount, byteCount)].filter(Boolean).join(' and ');
  const [page, pageCount] = [offset / pageSize + 1, Math.ceil((directoryCount + fileCount) / pageSize)];
  if (pageCount === 1) return html.p({ class: 'muted' }, totals);
  const renderLink = (label, target, isEnabled) => (isEnabled ? renderRouteLink({ page: target }, { class: 'button', 'data-key': label }, label) : html.button({ disabled: true }, label));
  const showPage = ({ target }) => {
    if (target.reportValidity()) location.hash = formatChangedRoute({ page: target.value });
  };
  return html.nav(
    { class: 'pager', 'aria-label': 'Pages' },
    html.span({ class: 'muted grow' }, `${(offset + 1).toLocaleString()}–${(offset + entries.length).toLocaleString()} of ${totals}`),
    html.div(
      { class: 'row' },
      renderLink('Previous', page - 1, page > 1),
      html.input({ type: 'number', value: page, min: 1, max: pageCount, required: true, 'aria-label': 'Page', onchange: showPage }),
      html.span({ class: 'muted' }, `of ${pageCount.toLocaleString()}`),
      renderLink('Next', page + 1, page < pageCount),
    ),
  );
}

/** Restores the scroll position of this history entry, or else shows the row whose details are open. */
function restoreScrollPosition(container) {
  container.scrollTo(0, history.state?.scrollTop ?? 0);
  if (history.state?.scrollTop === undefined) container.querySelector('tr[aria-current]')?.scrollIntoView({ block: 'center' });
}

/** Returns the region with the table, and the toolbar of its selection. */
export function createListing(path, deleted) {
  const selection = deleted ? undefined : new Selection();
  let cached = {};
  let shownKey;
  const loadPage = async (signal) => {
    const { page, item = '' } = parseRoute().options;
    const order = parseOrder();
    const around = !page && getParentPath(item) === path && getBaseName(item);
    const url = buildUrl('listing', path, { ...order, deleted, limit: pageSize, offset: Math.max(0, (Number.parseInt(page, 10) || 1) - 1) * pageSize, around });
    const key = JSON.stringify([url, findProject(path), state.mutationCount]);
    if (key !== cached.key || performance.now() - cached.time > maxPageAgeMs) {
      const time = performance.now();
      const listing = await getJson(url, signal);
      const position = JSON.stringify([listing.offset, order]);
      await selection?.checkHiddenEntries(listing.entries, position === cached.position && listing.directory_count + listing.file_count > pageSize, signal);
      cached = { key, time, position, listing };
    }
    signal.throwIfAborted();
    // The route names the page that was found, so that it stays when the details close.
    const actualPage = String(cached.listing.offset / pageSize + 1);
    if (actualPage !== (page ?? '1')) history.replaceState(history.state, '', formatChangedRoute({ page: actualPage }));
    return { ...cached.listing, order, isGrid: !deleted && isGridChosen(), isForwarded: findProject(path)?.state === 'catching_up' };
  };
  const renderPage = (listing) => {
    if (listing.isGrid && listing.entries.length > 0) {
      selection.setEntries([]);
      return [renderGrid(listing.entries), renderPager(listing)];
    }
    if (listing.entries.length > 0) return [renderEntries(listing.entries, { order: listing.order, selection, renderAction: deleted ? createRestoreButton : renderDetailsLink }), renderPager(listing)];
    selection?.setEntries([]);
    return renderEmptyDirectory(deleted);
  };
  const updateScrollPosition = ({ offset, order }) => {
    const container = region.closest('main');
    const saveScrollPosition = () => history.replaceState({ scrollTop: container.scrollTop }, '');
    if (shownKey === undefined) container.addEventListener('scrollend', saveScrollPosition, { signal: region.signal });
    const key = JSON.stringify([offset, order]);
    if (key !== shownKey) restoreScrollPosition(container);
    shownKey = key;
  };
  const region = createRegion({ load: loadPage, render: (listing) => [listing.isForwarded && renderNotice('info', forwardingNotice), renderPage(listing)], onRender: updateScrollPosition, followsRoute: true });
  return [region, selection?.toolbar];
}
