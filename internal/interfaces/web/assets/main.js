// Signs in, then shows the view that the route names.

import { hasTicket, redeemTicket } from './api.js';
import { renderEmptyState } from './components.js';
import { html, replaceContent } from './dom.js';
import { describeError } from './messages.js';
import { formatDetailsRoute, formatRoute, parseRoute } from './router.js';
import { startPolling, state } from './state.js';
import { renderProjectSettings } from './views/access.js';
import { renderActivity } from './views/activity.js';
import { renderConflicts } from './views/conflicts.js';
import { renderDetails } from './views/details.js';
import { renderDevices } from './views/devices.js';
import { markSelectedEntry } from './views/entries.js';
import { renderFiles } from './views/files.js';
import { renderFolders } from './views/folders.js';
import { renderHealth } from './views/health.js';
import { renderLog } from './views/log.js';
import { renderPool } from './views/pool.js';
import { renderProjects } from './views/projects.js';
import { renderSearch } from './views/search.js';
import { renderHeader, renderSidebar } from './views/shell.js';
import { renderSpace } from './views/space.js';
import { installUploads } from './views/uploads.js';

const views = new Map([
  ['activity', renderActivity],
  ['conflicts', renderConflicts],
  ['devices', renderDevices],
  ['files', renderFiles],
  ['folders', renderFolders],
  ['health', renderHealth],
  ['log', renderLog],
  ['pool', renderPool],
  ['projects', renderProjects],
  ['search', renderSearch],
  ['settings', renderProjectSettings],
  ['space', renderSpace],
]);
const shell = document.getElementById('shell');
const viewContainer = document.getElementById('view');
const detailsContainer = document.getElementById('details');

function showRoute() {
  const { view, options: { item, ...options } } = parseRoute();
  const viewRoute = formatRoute(view, { ...options, page: undefined, sort: undefined, descending: undefined });
  if (viewContainer.dataset.route === viewRoute && detailsContainer.dataset.item === (item ?? '')) return;
  const previousItemLink = viewContainer.querySelector(`tr[data-path="${CSS.escape(detailsContainer.dataset.item)}"] .entry-name`);
  detailsContainer.dataset.item = item ?? '';
  if (viewContainer.dataset.route !== viewRoute) {
    viewContainer.dataset.route = viewRoute;
    replaceContent(viewContainer, (views.get(view) ?? renderProjects)(options));
    viewContainer.scrollTo(0, 0);
    document.title = `${viewContainer.querySelector('h1').textContent} – pmesh`;
  }
  detailsContainer.hidden = !item;
  replaceContent(detailsContainer, item && renderDetails(item));
  markSelectedEntry(viewContainer);
  if (item) detailsContainer.focus();
  else (previousItemLink?.isConnected ? previousItemLink : viewContainer).focus();
}

function handleShortcut(event) {
  if (document.querySelector('dialog[open]')) return;
  if (event.key === 'Escape' && !detailsContainer.hidden) location.hash = formatDetailsRoute();
  if (event.key === '/' && !event.target.matches('input, select, textarea')) {
    event.preventDefault();
    document.querySelector('#header input').focus();
  }
}

/** The second click of a double click, or a held key, would act on whatever the first has moved under it. */
function ignoreRepetition(event) {
  const isRepeated = event.type === 'click' ? event.detail > 1 : event.repeat && ['Enter', ' '].includes(event.key);
  if (!isRepeated || !event.target.closest('a, button, tr') || event.target.closest('.pager, .selector')) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener('hashchange', () => {
  if (hasTicket()) location.reload();
  else if (!shell.hidden) showRoute();
});
await redeemTicket();
await startPolling();
if (state.error?.code === 'unauthorized') {
  const explanation = `${describeError(state.error)} Each sign-in link works once.`;
  shell.replaceWith(html.main({ class: 'signed-out' }, renderEmptyState('device', 'Sign in to pmesh', explanation)));
} else {
  replaceContent(document.getElementById('sidebar'), renderSidebar());
  replaceContent(document.getElementById('header'), renderHeader());
  document.getElementById('skip').addEventListener('click', () => viewContainer.focus());
  addEventListener('keydown', handleShortcut);
  for (const type of ['click', 'keydown']) addEventListener(type, ignoreRepetition, { capture: true });
  installUploads(document.getElementById('uploads'));
  shell.hidden = false;
  showRoute();
}
