// Shows the hosts, and plots the pool's fill and the progress of its repair.

import { getJson } from '../api.js';
import { renderBadge, renderCard, renderEmptyState, renderHeading, renderHint, renderNotice, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatAge, formatCount, formatSize } from '../format.js';
import { formatSentence } from '../messages.js';
import { renderPlot } from '../plot.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { sampleWindowMs, state } from '../state.js';
import { renderHostingButtons } from './hosting.js';

const fillSeries = [
  { label: 'Used', getValue: (sample) => sample.usedBytes },
  { label: 'Capacity', getValue: (sample) => sample.capacityBytes },
];
const repairSeries = [{ label: 'Left to copy', getValue: (sample) => sample.status.health.missing_bytes }];
const hostBadges = { online: ['success', 'Online'], unreachable: ['warning', 'Out of reach'], absent: ['danger', 'Absent'] };

const hasKnownUse = (pool) => pool.hosts.every((host) => host.state !== 'unknown');
const hasCountedProject = (summary) => summary && summary.unknown_project_count < summary.project_count;

function renderHostName(host) {
  const projects = host.leaving ? 'Leaving' : host.projects.join(', ') || 'All projects';
  return [html.div(html.strong(host.name), ' ', host.self && renderBadge('info', 'This device')), html.small({ class: 'muted' }, `${host.member} · ${projects}`)];
}

function renderHostUse(host) {
  if (host.state === 'unknown') return `Unknown, of ${formatSize(host.capacity_bytes)}`;
  return [
    html.div(`${formatSize(host.used_bytes)} of ${formatSize(host.capacity_bytes)}`, host.reserved_bytes > 0 && html.small({ class: 'muted' }, ` + ${formatSize(host.reserved_bytes)} arriving`)),
    html.progress({ value: host.used_bytes, max: host.capacity_bytes, 'aria-hidden': 'true' }),
  ];
}

const columns = [
  { label: 'Host', render: renderHostName },
  { label: 'Used', render: renderHostUse },
  { label: 'Last seen', className: 'numeric optional', render: (host) => host.last_seen },
  { label: 'State', className: 'numeric', render: (host) => renderBadge(...(hostBadges[host.state] ?? ['neutral', 'Unknown'])) },
];

function renderFill(pool, samples) {
  if (!hasKnownUse(pool)) return renderNotice('neutral', 'The fill is unknown until a host answers.');
  const percent = Math.floor((100 * pool.used_bytes) / pool.capacity_bytes);
  return [
    renderPlot(samples, fillSeries, formatSize),
    renderHint(pool.capacity_bytes > 0 ? `${percent}% full, without the hosts that are absent or leaving.` : 'Every host is absent or leaving.'),
  ];
}

function renderRepair() {
  const summary = state.status.health;
  if (!summary) return renderHint('No project is in the pool.');
  const samples = state.samples.filter((sample) => hasCountedProject(sample.status.health));
  const healthLink = html.a({ class: 'link', href: formatRoute('health') }, 'See why');
  return [
    hasCountedProject(summary) && samples.length > 0 && renderPlot(samples, repairSeries, formatSize),
    summary.state === 'healthy' && renderHint('Every version in the pool has its copies.'),
    summary.short_count > 0 && html.p(`${formatCount(summary.short_count, 'version is', 'versions are')} short of copies. `, healthLink),
    summary.unknown_project_count > 0 && renderNotice('neutral', `The copies of ${formatCount(summary.unknown_project_count, 'project')} are unknown. `, summary.short_count === 0 && healthLink),
  ];
}

export function renderPool() {
  // The regions share one response. The plots change with each poll, and must not replace the buttons under the pointer.
  let pool;
  let samples = [];
  const loadPool = async (signal) => {
    pool = await getJson('/v1/pool', signal);
    const time = Date.now();
    samples = samples.filter((sample) => time - sample.time <= sampleWindowMs);
    if (hasKnownUse(pool)) samples.push({ time, usedBytes: pool.used_bytes, capacityBytes: pool.capacity_bytes });
    return { notices: pool.notices ?? [], hosts: pool.hosts.map((host) => ({ ...host, last_seen: formatAge(host.last_seen) })) };
  };
  const loadHosting = () => {
    const self = pool?.hosts.find((host) => host.self);
    return pool && { self: self && { capacity_bytes: self.capacity_bytes, projects: self.previous_projects ?? self.projects, leaving: self.leaving } };
  };
  const buttons = createRegion({ isQuiet: true, load: loadHosting, render: (hosting) => hosting && renderHostingButtons(hosting.self) });
  const plots = createRegion({
    isQuiet: true,
    load: () => !state.error && pool?.hosts.length > 0 && Date.now(),
    render: (time) => time && html.div({ class: 'dashboard' }, renderCard('Fill', renderFill(pool, samples)), renderCard('Repair', renderRepair())),
  });
  const hostList = createRegion({
    unknownText: 'The pool is unknown while pmesh is not answering.',
    load: loadPool,
    render: ({ notices, hosts }) => [
      notices.map((notice) => renderNotice('warning', formatSentence(notice))),
      hosts.length > 0
        ? html.div({ class: 'card flush' }, renderTable('Hosts', columns, hosts))
        : renderEmptyState('pool', 'No hosts yet', 'Hosts share the files of projects that are too large for one disk, and replace the copies of a host that is lost.'),
    ],
    onRender() {
      buttons.reloadData();
      plots.reloadData();
    },
  });
  return [renderHeading('Pool', 'The disk space that members lend to the mesh.', buttons), plots, hostList];
}
