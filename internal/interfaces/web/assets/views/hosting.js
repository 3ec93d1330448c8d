// The dialogs with which this device joins and leaves the pool.

import { commitChange, createButton, showDialog } from '../actions.js';
import { getJson, sendJson } from '../api.js';
import { renderField, renderHint, renderSelect } from '../components.js';
import { html } from '../dom.js';
import { formatSize } from '../format.js';
import { formatSentence } from '../messages.js';
import { state } from '../state.js';

const unitLabels = { 1000000: 'MB', 1000000000: 'GB', 1000000000000: 'TB' };
// The device goes on leaving after this timeout.
const leaveTimeout = '2s';

const describeOutcome = (message, { notices = [] }) => [[message, ...notices.map(formatSentence)].join(' '), notices.length > 0 ? 'warning' : 'success'];

function joinPool(capacityBytes, projects) {
  const request = sendJson('POST', '/v1/pool/join', { capacity_bytes: capacityBytes, projects });
  return commitChange(request, (pool) => describeOutcome(`This device lends up to ${formatSize(capacityBytes)} to the pool.`, pool));
}

/** self is this device's entry among the hosts, if it has one. */
async function showJoinDialog(title, self) {
  const freeBytes = (await getJson('/v1/devices')).devices.find((device) => device.self)?.free_bytes;
  const acceptedNames = self?.projects ?? [];
  const unitBytes = self ? ([1e12, 1e9].find((size) => size <= self.capacity_bytes) ?? 1e6) : 1e9;
  const checkboxes = state.projects.map(({ name }) => html.input({ type: 'checkbox', value: name, checked: acceptedNames.includes(name) }));
  const choices = html.div({ class: 'scroller', hidden: acceptedNames.length === 0 }, checkboxes.map((checkbox) => html.label({ class: 'row' }, checkbox, checkbox.value)));
  const toggleChoices = (event) => choices.toggleAttribute('hidden', event.target.checked);
  showDialog({
    title,
    content: [
      html.div(
        { class: 'row' },
        renderField('Space to lend', html.input({ type: 'number', name: 'capacity', min: 0, step: 'any', required: true, value: self && self.capacity_bytes / unitBytes })),
        renderField('Unit', renderSelect('unit', unitLabels, String(unitBytes))),
      ),
      renderHint(freeBytes !== undefined && `This device has ${formatSize(freeBytes)} free. `, 'The pool chooses which files it holds. Leave the device on and online.'),
      html.label({ class: 'row' }, html.input({ type: 'checkbox', name: 'acceptsAll', checked: acceptedNames.length === 0, onchange: toggleChoices }), 'All projects, future ones included'),
      choices,
    ],
    submitLabel: 'Lend space',
    submit({ capacity, unit, acceptsAll }) {
      const projects = acceptsAll ? [] : checkboxes.filter((checkbox) => checkbox.checked).map((checkbox) => checkbox.value);
      // The API reads an empty list as all projects.
      if (!acceptsAll && projects.length === 0) throw new Error('choose at least one project');
      return joinPool(Math.round(capacity * unit), projects);
    },
  });
}

function leavePool() {
  const request = sendJson('POST', '/v1/pool/leave', { timeout: leaveTimeout }).catch((error) => {
    if (error.code !== 'incomplete') throw error;
    return null;
  });
  return commitChange(request, (result) => (result ? describeOutcome('This device has left the pool.', result) : ['This device goes on leaving in the background.', 'info']));
}

function showLeaveDialog() {
  showDialog({
    title: 'Leave the pool?',
    content: html.p('This device hands its copies to other hosts, and frees each file once they have confirmed it. Leave it on until it is no longer listed as a host.'),
    submitLabel: 'Start leaving',
    isDestructive: true,
    submit: leavePool,
  });
}

export function renderHostingButtons(self) {
  const createJoinButton = (label, attributes) => createButton(label, () => showJoinDialog(label, self), attributes);
  if (!self) return createJoinButton('Become a host', { icon: 'plus', class: 'primary' });
  if (self.leaving) return createJoinButton('Stay in the pool');
  return [createJoinButton('Change capacity or projects'), createButton('Leave the pool', showLeaveDialog)];
}
