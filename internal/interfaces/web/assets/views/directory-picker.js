// Browses the directories of the projects or of this computer, to choose one.

import { createButton } from '../actions.js';
import { buildUrl, getJson } from '../api.js';
import { renderField, renderHint } from '../components.js';
import { html } from '../dom.js';
import { formatSize, getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const pageSize = 200;

/**
 * loadDirectory(path, limit, signal) resolves to { path, title, parent, children, hasMore }. parent is undefined at the top, and
 * each child has a name and a path. onShow gets that result, and whether the user has chosen it.
 */
function createPicker(initialPath, loadDirectory, onShow) {
  let request = { path: initialPath, limit: pageSize };
  const showDirectory = (path, limit = pageSize) => {
    request = { path, limit, isChosen: true };
    return region.reloadData();
  };
  const renderChild = ({ name, path }) => html.li(createButton(name, () => showDirectory(path), { icon: 'directory', class: 'quiet', 'aria-label': `Open ${name}` }));
  const renderDirectory = ({ path, title, parent, children, hasMore }) => [
    html.div(
      { class: 'row' },
      createButton('', () => showDirectory(parent), { icon: 'back', class: 'icon-button', 'aria-label': 'Parent folder', title: 'Parent folder', disabled: parent === undefined }),
      html.strong({ class: 'grow' }, title),
    ),
    html.ul(
      children.map(renderChild),
      children.length === 0 && html.li(renderHint('No folders here.')),
      hasMore && html.li(createButton('Show more', () => showDirectory(path, 4 * request.limit), { class: 'quiet' })),
    ),
  ];
  const onRender = (directory) => {
    onShow(directory, request.isChosen);
    request.isChosen = false;
  };
  const region = createRegion({ load: (signal) => loadDirectory(request.path, request.limit, signal), render: renderDirectory, onRender, intervalMs: 5000 });
  return html.div({ class: 'picker', tabindex: -1 }, region);
}

/** Returns { element, getPath }. The path is empty in the list of projects. isExcluded(path) omits a directory. */
export function createDirectoryPicker(initialPath, isExcluded) {
  let shownPath = initialPath;
  const loadDirectory = async (path, limit, signal) => {
    if (!path) return { path, title: 'Projects', children: state.projects.filter((project) => project.mode !== 'none').map(({ name }) => ({ name, path: name })) };
    const { entries, directory_count: directoryCount } = await getJson(buildUrl('listing', path, { limit }), signal);
    const children = entries.filter((entry) => entry.type === 'directory' && !isExcluded(entry.path)).map((entry) => ({ name: getBaseName(entry.path), path: entry.path }));
    return { path, title: path, parent: getParentPath(path), children, hasMore: directoryCount > limit };
  };
  const element = createPicker(initialPath, loadDirectory, ({ path }) => {
    shownPath = path;
  });
  return { element, getPath: () => shownPath };
}

/** Returns { element, getPath } for a path of the peer's computer, which can also be typed. newName, if set, is proposed below each directory; otherwise the user must choose. */
export function createLocalPicker(label, newName) {
  const input = html.input({ name: 'local', required: true, autocomplete: 'off' });
  const loadDirectory = async (path, _limit, signal) => {
    const listed = await getJson(buildUrl('local', '', { path }), signal);
    const children = listed.directories.map((child) => ({ name: child.split(listed.separator).at(-1), path: child }));
    return { path: listed.path, separator: listed.separator, title: `${listed.path} (${formatSize(listed.free_bytes)} free)`, parent: listed.parent, children };
  };
  let isEdited = false;
  input.addEventListener('input', () => {
    isEdited = true;
  });
  const picker = createPicker('', loadDirectory, ({ path, separator }, isChosen) => {
    if (!isChosen && (isEdited || !newName)) return;
    const isNamed = !newName || path.endsWith(`${separator}${newName}`);
    input.value = isNamed ? path : `${path.endsWith(separator) ? path : path + separator}${newName}`;
  });
  return { element: [renderField(label, input), picker], getPath: () => input.value.trim() };
}
