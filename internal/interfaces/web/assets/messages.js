// The wording of error codes, project states and the availability of content.

const errorMessages = {
  catching_up: 'This device is still catching up. Files appear once it has heard from another device that has the project, so that you never see an outdated list. You can already upload.',
  disk_full: 'The disk of this device is full. Free some space and try again.',
  incomplete: 'Some of the content has not reached this device yet. It arrives once a device that has it is online.',
  indeterminate: 'pmesh did not answer, so this may or may not have been done. Check once it is running again.',
  not_found: 'This item no longer exists here. It may have been renamed, moved or deleted.',
  not_subscribed: 'This project is not on this device. Keep or follow it under Projects.',
  unauthorized: 'This browser is signed out. Run “pmesh web” on this computer to sign in.',
  unreachable: 'pmesh is not answering on this computer, so what you see may be out of date. This page reconnects by itself.',
  upgrade_required: 'This project needs a newer version of pmesh on this device.',
};

export const formatSentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}${text.endsWith('.') ? '' : '.'}`;

/** Removes the names of API fields and the refs from a message of the peer, and uses the page's terms outside quotes. */
function rewordMessage(message) {
  const text = message.replace(/^((parameter|field) \w+|source|destination|declared file "(\\.|[^"])*"): /, '').replace(/^path /, '');
  return text.replace(/"((?:\\.|[^"])*)"|\bdirectory\b| [0-9a-f]{64}\b/g, (match, quoted) => {
    if (quoted !== undefined) return `“${quoted.replace(/\\(["\\])/g, '$1')}”`;
    return match === 'directory' ? 'folder' : '';
  });
}

export function describeError(error) {
  if (error.availability === 'unavailable') return availabilities.unavailable.explanation;
  if (error.code === 'locked') return `${formatSentence(rewordMessage(error.message.replace(/; ask them to run .*/, '')))} Its details show the lock.`;
  if (error.code === 'forbidden') return formatSentence(rewordMessage(error.message.replace(/ with "pmesh project grant"/, ' in the project’s settings')));
  if (error.code === 'internal') return `pmesh could not do this: ${rewordMessage(error.message)}.`;
  return errorMessages[error.code] ?? formatSentence(error.code ? rewordMessage(error.message) : error.message);
}

const projectStates = {
  synced: { label: 'Up to date', tone: 'success' },
  syncing: { label: 'Syncing', tone: 'info' },
  catching_up: { label: 'Catching up', tone: 'info' },
  offline: { label: 'Offline', tone: 'warning' },
  upgrade_required: { label: 'Upgrade needed', tone: 'warning' },
  '': { label: 'Not on this device', tone: 'neutral' },
};

export const describeProjectState = (state) => projectStates[state] ?? { label: 'Unknown', tone: 'neutral' };

const availabilities = {
  arriving: { label: 'Not here yet', tone: 'info', explanation: 'This version is not completely on this device yet. It arrives while a device that has it is online.' },
  elsewhere: { label: 'On other devices', tone: 'neutral', explanation: 'This file is stored on other devices until you fetch or pin it.' },
  evicted: { label: 'Evicted', tone: 'neutral', explanation: 'This file was evicted to free space here. It does not come back unless you fetch it.' },
  unavailable: {
    label: 'Unavailable',
    tone: 'warning',
    explanation: 'This version is not completely on this device, and no device in reach has it. Turn on a device that does, such as the one that saved it.',
  },
};

/** Returns the label, tone and explanation of an entry that is not complete. */
export const describeAvailability = (entry) => availabilities[entry.availability] ?? availabilities.arriving;

/** Says what becomes of changes while no other device is in reach. */
export function describeUnsentChanges(status) {
  return status?.revoked ? 'This device is revoked, so changes made here stay here and are not sent to anyone.' : 'You can keep working: changes are saved here and sent later.';
}
