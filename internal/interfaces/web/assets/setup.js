// The steps of "pmesh setup". The server says which are done, so a reload continues.

import { createButton, runAction } from './actions.js';
import { getJson, redeemTicket, sendJson } from './api.js';
import { renderActions, renderCheckbox, renderEmptyState, renderError, renderField, renderHeading, renderHint, renderNotice } from './components.js';
import { html, replaceContent } from './dom.js';
import { createLocalPicker } from './views/directory-picker.js';

const container = document.getElementById('setup');
const renderTextInput = (name, value) => html.input({ name, value, required: true, autocomplete: 'off' });

/** submit gets the values of the fields. The step stays if it throws. */
function showStep({ title, explanation, content, submitLabel, submit, otherButton }) {
  const errorContainer = html.div();
  const button = submit && html.button({ class: 'primary' }, submitLabel);
  const handleSubmit = (event) => {
    event.preventDefault();
    runAction(button, () => submit(Object.fromEntries(new FormData(event.target))), (error) => replaceContent(errorContainer, renderError(error)));
  };
  const form = html.form({ class: 'card stack', onsubmit: handleSubmit }, content, errorContainer, renderActions(button, otherButton));
  replaceContent(container, renderHeading(title, explanation), form);
  (form.querySelector('textarea, input:not([type=checkbox])') ?? container).focus();
}

function showChoice(progress) {
  showStep({
    title: 'Set up pmesh',
    explanation: 'A mesh is the group of computers that share your projects. Only one person creates it, and invites the others.',
    content: renderActions(
      createButton('I have an invite', () => showJoin(progress), { class: 'primary' }),
      createButton('Create a new mesh', () => showCreation(progress)),
    ),
  });
}

const createDevice = async (request) => showProgress(await sendJson('POST', '/v1/setup/device', request));

function showJoin(progress) {
  showStep({
    title: 'Join a mesh',
    explanation: 'The computer that created the invite must be running.',
    content: [
      renderField('Invite', html.textarea({ name: 'invite', rows: 6, required: true, placeholder: 'pmesh1…' })),
      renderField('Name of this computer', renderTextInput('device_name', progress.device_name)),
    ],
    submitLabel: 'Join',
    submit: createDevice,
    otherButton: createButton('Back', () => showChoice(progress)),
  });
}

function showCreation(progress) {
  showStep({
    title: 'Create a mesh',
    explanation: 'You become its first administrator. The names cannot be changed later.',
    content: [renderField('Your name', renderTextInput('member_name', progress.member_name)), renderField('Name of this computer', renderTextInput('device_name', progress.device_name))],
    submitLabel: 'Create',
    submit: createDevice,
    otherButton: createButton('Back', () => showChoice(progress)),
  });
}

function showRecoveryKey(progress) {
  const picker = createLocalPicker('Folder for the recovery key');
  showStep({
    title: 'Put the recovery key away',
    explanation: 'It is the only way to take the mesh back if an administrator’s computer is stolen, and whoever has it can take over. Move it to a USB stick, and keep that in a safe place.',
    content: picker.element,
    submitLabel: 'Move the key there',
    submit: async () => showProgress(await sendJson('POST', '/v1/setup/recovery-key', { local: picker.getPath() })),
    otherButton: createButton('Later', () => showStart(progress)),
  });
}

function showStart(progress) {
  const diskChoice = html.div({ class: 'stack' }, renderHint(`Projects are stored in ${progress.directory}.`));
  const chooseDisk = () => replaceContent(diskChoice, createLocalPicker('Folder on the disk for footage').element);
  diskChoice.append(renderActions(createButton('Use another disk', chooseDisk)));
  showStep({
    title: 'Start pmesh',
    explanation: 'Next you choose the projects and folders of this computer.',
    content: [
      progress.recovery_key_path && renderNotice('warning', `The recovery key is still on this computer, in ${progress.recovery_key_path}.`),
      renderCheckbox('installs_service', 'Run in the background whenever I am logged in', true),
      renderCheckbox('keeps_all', 'Keep every project, future ones included, as a server does'),
      diskChoice,
    ],
    submitLabel: 'Start',
    async submit(values) {
      const request = { installs_service: Boolean(values.installs_service), keeps_all: Boolean(values.keeps_all), disk_path: values.local?.trim() };
      location.replace((await sendJson('POST', '/v1/setup/start', request)).url);
    },
  });
}

function showProgress(progress) {
  if (!progress.has_peer) showChoice(progress);
  else if (progress.recovery_key_path) showRecoveryKey(progress);
  else showStart(progress);
}

await redeemTicket();
try {
  showProgress(await getJson('/v1/setup'));
} catch {
  replaceContent(container, renderEmptyState('device', 'This link has expired', 'Start pmesh again, or run “pmesh setup”. Each link works once.'));
}
