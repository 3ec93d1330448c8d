// Mounts and unmounts the writable drive of this computer.

import { commitChange, createButton, showDialog } from '../actions.js';
import { getJson, sendJson } from '../api.js';
import { renderActions, renderCard, renderHint, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { createLocalPicker } from './directory-picker.js';

const setMountPoint = (mountPoint, message) => commitChange(sendJson('PUT', '/v1/mount', { mount_point: mountPoint }), () => message);

function showMountDialog() {
  const picker = createLocalPicker('Empty folder on this computer', 'mesh');
  showDialog({
    title: 'Turn on the drive',
    content: [picker.element, renderHint('It is created if it does not exist. Programs store the paths of clips, so use the same folder on every computer.')],
    submitLabel: 'Turn on',
    submit: () => setMountPoint(picker.getPath(), `The projects are now in “${picker.getPath()}”.`),
  });
}

function showUnmountDialog() {
  showDialog({
    title: 'Turn off the drive?',
    content: html.p('First close the programs that use it. Its files stay in their projects.'),
    submitLabel: 'Turn off',
    submit: () => setMountPoint('', 'The drive is off.'),
  });
}

function describeState({ mount_point: mountPoint, mounted, error }) {
  if (mounted) return html.p(mountPoint ? `The projects are in “${mountPoint}”, whenever pmesh runs.` : 'It was started in a terminal.');
  if (mountPoint) return renderNotice('warning', `It is not available in “${mountPoint}”. `, error && formatSentence(error));
  return renderHint('Shows all projects of this device to your programs, and downloads only what they read. Use it for projects that do not fit on this disk.');
}

function renderState(mount) {
  const isOn = mount.mounted || mount.mount_point !== '';
  const button = isOn ? createButton('Turn off the drive', showUnmountDialog) : createButton('Turn on the drive', showMountDialog);
  return renderCard('Drive', describeState(mount), renderActions(button));
}

export const renderDrive = () => createRegion({ isQuiet: true, intervalMs: 2000, load: (signal) => getJson('/v1/mount', signal), render: renderState });
