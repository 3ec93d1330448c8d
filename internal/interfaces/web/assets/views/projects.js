// Lists, creates, keeps and follows projects.

import { commitChange, createButton, explainErrors, showDialog } from '../actions.js';
import { sendJson } from '../api.js';
import { renderBadge, renderCheckbox, renderEmptyState, renderField, renderHeading, renderHint, renderNotice, renderStateBadge } from '../components.js';
import { html } from '../dom.js';
import { formatCount } from '../format.js';
import { renderIcon } from '../icons.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { state } from '../state.js';
import { assessRisk, countExpiry, isPooled, loadHealth, loadPooledHealth } from './risk.js';

const modeExplanations = {
  keep: 'This device stores every file, and counts as a copy.',
  follow: 'This device lists every file, and fetches those that you open.',
  none: 'Keep or follow this project to see its files.',
};

const roleExplanations = { none: 'You have no access. An administrator can give it to you.', read: 'You can only read it. ' };

function createProject(name, isPrivate) {
  const messages = {
    catching_up: 'This device is still catching up, so it cannot tell yet whether that name is in use.',
    conflict: `A project called “${name}” already exists. Choose another name, or keep that project from the list.`,
  };
  return commitChange(sendJson('POST', '/v1/projects', { names: [name], exclusive: true, private: isPrivate }).catch(explainErrors(messages)), () => `Created “${name}”.`);
}

function showCreateDialog() {
  showDialog({
    title: 'New project',
    content: [
      renderField('Name', html.input({ name: 'name', required: true, autocomplete: 'off' })),
      renderCheckbox('isPrivate', 'Private: only for me and those I add (needs an administrator)'),
      renderHint('Every member sees its name, which cannot be changed later.'),
    ],
    submitLabel: 'Create',
    submit: ({ name, isPrivate }) => createProject(name.trim(), Boolean(isPrivate)),
  });
}

function createModeButton(project, mode, label) {
  const setMode = () => commitChange(sendJson('POST', '/v1/subscriptions', { projects: [project.name], mode }), () => `This device now ${mode}s “${project.name}”.`);
  const confirmMode = () =>
    showDialog({
      title: `Stop keeping “${project.name}”?`,
      content: html.p(`This device will no longer receive new files. That leaves ${formatCount(project.keeperCount - 1, 'device')} keeping the project.`),
      submitLabel: 'Follow only',
      isDestructive: true,
      submit: setMode,
    });
  const changeMode = project.mode === 'keep' ? confirmMode : setMode;
  return createButton(label, () => project.mode !== mode && changeMode(), { 'aria-pressed': String(project.mode === mode), 'aria-label': `${label} ${project.name}` });
}

function renderProject({ risk, ...project }) {
  const title = project.mode === 'none' ? project.name : html.a({ href: formatRoute('files', { path: project.name }) }, project.name);
  return html.li(
    { class: 'card stack' },
    html.div(
      { class: 'row' },
      renderIcon('directory'),
      html.h2({ class: 'grow' }, title),
      project.isPrivate && renderBadge('neutral', 'Private'),
      !(risk && project.state === 'synced') && renderStateBadge(project.state),
      html.a({ class: 'button icon-button', href: formatRoute('settings', { project: project.name }), 'aria-label': `Settings of ${project.name}`, title: 'Access and storage' }, renderIcon('edit')),
    ),
    risk && renderNotice(risk.tone, html.strong(risk.label), html.p(risk.advice)),
    html.p({ class: 'muted grow' }, roleExplanations[project.role], project.role !== 'none' && modeExplanations[project.mode], project.isHosted && project.mode === 'follow' && ' It also holds a share for the pool.'),
    html.div(
      { class: 'row' },
      html.small({ class: 'grow' }, `Kept by ${formatCount(project.keeperCount, 'device')}`, project.hostCount > 0 && `, pooled on ${formatCount(project.hostCount, 'host')}`),
      project.role !== 'none' && html.div({ class: 'segmented' }, createModeButton(project, 'keep', 'Keep'), createModeButton(project, 'follow', 'Follow')),
    ),
  );
}

export function renderProjects() {
  // The count asks other devices, so the list does not wait for it.
  const reports = { pooled: [], unsubscribed: [] };
  const createLoader = (kind, loadReport, options) => {
    const load = async (signal) => {
      reports[kind] = await loadReport(signal).catch(() => reports[kind]);
      list.reloadData();
    };
    return createRegion({ ...options, isQuiet: true, load, render: () => null });
  };
  // With fewer keepers a project is at risk whatever the count.
  const needsRemoteCount = (project) => project.mode === 'none' && project.role !== 'none' && !isPooled(project) && project.keeper_count > 1;
  const describeProject = (project) => ({
    name: project.name,
    mode: project.mode,
    state: state.error ? 'unknown' : project.state,
    keeperCount: project.keeper_count,
    hostCount: isPooled(project) ? project.host_count : 0,
    isHosted: project.hosted,
    isPrivate: project.private,
    role: project.role,
    risk: project.role !== 'none' && assessRisk(project, { ...state.copiesSummary, health: needsRemoteCount(project) ? reports.unsubscribed : reports.pooled }),
  });
  const list = createRegion({
    load: () => state.projects.map(describeProject),
    render: (projects) =>
      projects.length > 0
        ? html.ul({ class: 'card-grid' }, projects.map(renderProject))
        : renderEmptyState('projects', 'No projects yet', 'A project holds the files of one production. Create the first one to start uploading.'),
  });
  return [
    renderHeading(
      'Projects',
      'Keep a project to store all of it here. Follow it to browse without filling the disk.',
      createButton('New project', showCreateDialog, { icon: 'plus', class: 'primary' }),
    ),
    list,
    createLoader('pooled', loadPooledHealth, { ...countExpiry, intervalMs: 5000 }),
    createLoader('unsubscribed', (signal) => loadHealth(needsRemoteCount, signal), { intervalMs: 15_000 }),
  ];
}
