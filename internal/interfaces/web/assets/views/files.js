// The view of one directory.

import { createButton } from '../actions.js';
import { renderHeading, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { getBaseName } from '../format.js';
import { renderIcon } from '../icons.js';
import { describeUnsentChanges } from '../messages.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { announceMutation, findProject, state } from '../state.js';
import { showCreateDirectoryDialog } from './edit.js';
import { renderRouteLink } from './entries.js';
import { showAddFolderDialog } from './folders.js';
import { chooseGrid, isGridChosen } from './grid.js';
import { createListing } from './listing.js';
import { createUploadButtons } from './upload-start.js';

function renderBreadcrumbs(path, deleted) {
  const names = path.split('/');
  const ancestors = names.slice(0, -1).map((name, index) => html.a({ href: formatRoute('files', { path: names.slice(0, index + 1).join('/'), deleted }) }, name));
  return html.nav({ class: 'breadcrumbs', 'aria-label': 'Parent folders' }, html.a({ href: formatRoute('projects') }, 'Projects'), ancestors);
}

function createLayoutButton() {
  const toggleLayout = () => {
    chooseGrid(!isGridChosen());
    return announceMutation();
  };
  const renderButton = (isGrid) => createButton(isGrid ? 'List' : 'Thumbnails', toggleLayout, { icon: isGrid ? 'text' : 'image', class: 'quiet', 'data-key': 'layout' });
  return createRegion({ isQuiet: true, load: isGridChosen, render: renderButton });
}

function renderDirectoryHeading(path) {
  return [
    renderHeading(getBaseName(path), '', createUploadButtons(path)),
    html.div(
      { class: 'actions directory-actions' },
      createButton('New folder', () => showCreateDirectoryDialog(path), { icon: 'plus', class: 'quiet' }),
      renderRouteLink({ item: path }, { class: 'button quiet' }, renderIcon('check'), 'Check copies'),
      createButton('Sync to this computer', () => showAddFolderDialog(path), { icon: 'device', class: 'quiet' }),
      html.a({ class: 'button quiet', href: formatRoute('search', { path }) }, renderIcon('search'), 'Search this folder'),
      html.a({ class: 'button quiet', href: formatRoute('log', { path }) }, renderIcon('restore'), 'Recent changes'),
      html.a({ class: 'button quiet', href: formatRoute('files', { path, deleted: true }) }, renderIcon('trash'), 'Deleted files'),
      createLayoutButton(),
    ),
  ];
}

export function renderFiles({ path = '', deleted }) {
  return [
    renderBreadcrumbs(path, deleted),
    deleted
      ? renderHeading(`Deleted from ${getBaseName(path)}`, '', html.a({ class: 'button', href: formatRoute('files', { path }) }, 'Back to files'))
      : renderDirectoryHeading(path),
    createRegion({
      isQuiet: true,
      load: () => !state.error && findProject(path)?.state === 'offline' && describeUnsentChanges(state.status),
      render: (advice) => advice && renderNotice('warning', `No other device with this project is in reach. ${advice}`),
    }),
    createListing(path, deleted),
  ];
}
