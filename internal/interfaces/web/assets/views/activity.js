// The live view of links, transfers, copies and storage.

import { commitChange, createButton } from '../actions.js';
import { getJson, getMeshJson, sendJson } from '../api.js';
import { renderBadge, renderCard, renderHeading, renderHint, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCopies, formatCount, formatRate, formatSize } from '../format.js';
import { describeUnsentChanges } from '../messages.js';
import { renderBars, renderPlot } from '../plot.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { state } from '../state.js';
import { assessRisk, countExpiry, isPooled, loadCopiesSummary } from './risk.js';
import { renderTransfers } from './transfers.js';

const maxPlottedProjects = 6;
const unknownText = 'Unknown while pmesh is not answering.';
const pathLabels = { lan: 'Local network', direct: 'Direct', relayed: 'Relayed' };
const trafficSeries = [
  { label: 'Receiving', getValue: (sample) => sample.receiveRate },
  { label: 'Sending', getValue: (sample) => sample.sendRate },
];
const storageSeries = [{ label: 'Stored', getValue: (sample) => sample.status.stored_bytes }];

const createRouteRegion = (url, render, options) => createRegion({ load: (signal) => getJson(url, signal), render, ...options });
// The element that scrolls is outside the region, so that new data keeps its position.
const renderListCard = (title, region) => renderCard(title, html.div({ class: 'stack scroller' }, region));

function createPlotRegion(series, formatValue) {
  return createRegion({ unknownText, load: () => state.samples.at(-1)?.time, render: (time) => time && renderPlot(state.samples, series, formatValue) });
}

function renderPauseButton({ paused }) {
  const togglePause = () => commitChange(sendJson('PATCH', '/v1/network', { paused: !paused }), (settings) => (settings.paused ? 'Syncing paused.' : 'Syncing resumed.'));
  return createButton(paused ? 'Resume syncing' : 'Pause syncing', togglePause, { class: paused && 'primary' });
}

function renderLink(link) {
  const figures = [`Receiving ${formatRate(link.receive_rate)}`, `sending ${formatRate(link.send_rate)}`, `${Math.ceil(link.round_trip_ms)} ms`];
  if (link.relay) figures.push(`through ${link.relay}`);
  return renderListItem(link.name, figures.join(' · '), renderBadge(link.relay ? 'info' : 'success', pathLabels[link.path]));
}

function renderPeers({ links, unreachable }) {
  return [
    links.length === 0 && renderHint(`No other device is connected. ${describeUnsentChanges(state.status)}`),
    html.ul(
      { class: 'list' },
      links.map(renderLink),
      unreachable.map((peer) =>
        renderListItem(peer.name, html.span({ title: peer.reason }, 'It may be off or without a network, or syncing is paused.'), renderBadge('warning', 'Out of reach')),
      ),
    ),
  ];
}

/** The pool counts the copies on a host that is out of reach until that is declared absent. */
function renderRecordedCopies({ minimum, hosts }) {
  const renderProject = (name) => renderListItem(html.a({ class: 'link', href: formatRoute('files', { path: name, item: name }) }, name), 'Count its copies in reach');
  return [
    renderNotice('warning', `On record, every file has at least ${formatCopies(minimum)}, but only ${hosts.onlineCount} of ${formatCount(hosts.count, 'host')} are in reach.`),
    html.ul({ class: 'list' }, hosts.projectNames.map(renderProject)),
  ];
}

function renderCopiesSummary({ risks, minimum, hosts }) {
  if (risks.length === 0 && hosts && hosts.onlineCount < hosts.count) return renderRecordedCopies({ minimum, hosts });
  if (risks.length === 0) return renderNotice('success', `Every file of the projects on this device has at least ${formatCopies(minimum)}.`);
  const renderProject = ({ name, tone, label, advice }) =>
    renderListItem(html.a({ class: 'link', href: formatRoute('files', { path: name, item: name }) }, name), advice, renderBadge(tone, label));
  return html.ul({ class: 'list' }, risks.map(renderProject));
}

async function loadRisks(signal) {
  const summary = await loadCopiesSummary(signal);
  const projects = state.projects.filter((project) => project.mode !== 'none' || project.keeper_count === 0);
  const minimum = Math.min(summary.min_copies, ...projects.filter(isPooled).map((project) => project.copies));
  const risks = projects.map((project) => ({ name: project.name, ...assessRisk(project, summary) }));
  const projectNames = projects.filter(isPooled).map((project) => project.name);
  return { risks: risks.filter((risk) => risk.label), minimum, hosts: projectNames.length > 0 && (await countHosts(projectNames, signal)) };
}

/** Counts the hosts that accept one of the named projects, and whose copies count. */
async function countHosts(projectNames, signal) {
  const isRelevant = (host) => host.state !== 'absent' && (!host.projects?.length || host.projects.some((name) => projectNames.includes(name)));
  const hosts = (await getMeshJson('/v1/pool', signal)).hosts.filter(isRelevant);
  return { projectNames, count: hosts.length, onlineCount: hosts.filter((host) => host.state === 'online').length };
}

function renderSavings(usage) {
  const percent = Math.floor((100 * usage.saved_bytes) / Math.max(1, usage.version_bytes));
  return renderCard(
    'Space saved by deduplication',
    html.p(html.strong({ class: 'figure' }, formatSize(usage.saved_bytes)), html.span({ class: 'muted' }, ` saved (${percent}%)`)),
    renderBars([{ label: 'All file versions', value: usage.version_bytes }, { label: 'Actually stored', value: usage.stored_bytes }], formatSize),
    renderHint('Content that several files or versions share is stored only once.'),
  );
}

function renderProjectSizes({ projects }) {
  const bars = projects.map((usage) => ({ label: usage.project, value: usage.version_bytes })).sort((left, right) => right.value - left.value);
  return renderCard(
    'Largest projects',
    renderBars(bars.slice(0, maxPlottedProjects), formatSize),
    renderHint(bars.length > 0 ? 'All file versions on this device, before deduplication.' : 'This device has no projects yet.'),
  );
}

export function renderActivity() {
  return [
    renderHeading('Activity', 'What this device is doing right now.', createRouteRegion('/v1/network', renderPauseButton)),
    html.div(
      { class: 'dashboard' },
      renderListCard('Incoming transfers', renderTransfers()),
      html.div(
        { class: 'stack' },
        renderListCard('Copies', createRegion({ ...countExpiry, load: loadRisks, render: renderCopiesSummary, intervalMs: 5000, unknownText, expires: ({ risks }) => risks.length === 0 })),
        renderListCard('Connections', createRouteRegion('/v1/peers', renderPeers, { unknownText })),
      ),
      renderCard('Network traffic', createPlotRegion(trafficSeries, formatRate)),
      renderCard('Storage', createPlotRegion(storageSeries, formatSize)),
      createRouteRegion('/v1/usage', (usage) => [renderSavings(usage), renderProjectSizes(usage)], { intervalMs: 10_000, loadingText: 'Adding up the space saved…' }),
    ),
  ];
}
