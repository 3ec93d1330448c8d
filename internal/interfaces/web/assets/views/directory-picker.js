// Browses the projects and directories of this device, to choose a destination.

import { createButton } from '../actions.js';
import { buildUrl, getJson } from '../api.js';
import { renderHint } from '../components.js';
import { html } from '../dom.js';
import { getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const pageSize = 200;

/** Returns { element, getPath }. The path is empty in the list of projects. isExcluded(path) omits a directory. */
export function createDirectoryPicker(initialPath, isExcluded) {
  let shownPath = initialPath;
  let request = { path: initialPath, limit: pageSize };
  const showDirectory = (path, limit = pageSize) => {
    request = { path, limit };
    return region.reloadData();
  };
  const loadDirectory = async (signal) => {
    const { path, limit } = request;
    if (!path) return { path, paths: state.projects.filter((project) => project.mode !== 'none').map((project) => project.name) };
    const { entries, directory_count: directoryCount } = await getJson(buildUrl('listing', path, { limit }), signal);
    return { path, paths: entries.filter((entry) => entry.type === 'directory' && !isExcluded(entry.path)).map((entry) => entry.path), hasMore: directoryCount > limit };
  };
  const renderChild = (path) => html.li(createButton(getBaseName(path), () => showDirectory(path), { icon: 'directory', class: 'quiet', 'aria-label': `Open ${getBaseName(path)}` }));
  const renderDirectory = ({ path, paths, hasMore }) => {
    shownPath = path;
    return [
      html.div(
        { class: 'row' },
        createButton('', () => showDirectory(getParentPath(path)), { icon: 'back', class: 'icon-button', 'aria-label': 'Parent folder', title: 'Parent folder', disabled: !path }),
        html.strong({ class: 'grow' }, path || 'Projects'),
      ),
      html.ul(
        paths.map(renderChild),
        paths.length === 0 && html.li(renderHint('No folders here.')),
        hasMore && html.li(createButton('Show more', () => showDirectory(path, 4 * request.limit), { class: 'quiet' })),
      ),
    ];
  };
  const region = createRegion({ load: loadDirectory, render: renderDirectory, intervalMs: 5000 });
  return { element: html.div({ class: 'picker', tabindex: -1 }, region), getPath: () => shownPath };
}
